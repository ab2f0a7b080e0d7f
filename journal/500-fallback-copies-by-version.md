# K3: A renamed file was lost when its producer reused the old key

**Bug.** The rest of K3 (entry 443): the files of a renamed directory, a file that is renamed twice, and files in imported directories.
An independent tester (a model) then found core-b 2: a file that was renamed once to a temporary name lost its fallback copy before the temporary copy delay had passed.
The same tester found that a directory's split dropped the copy's claim (core-b 4), and that a copy which LIST showed late was deleted (core-b 6).

**Cause.** Only an entry could have a fallback copy. Its claim named one slot version, so it conflicted with a split, and any later rename discarded it. So did a fixed timeout, and a LIST without it.

**Fix.** A fallback copy now belongs to a version of a key, and has a row under that key.

- Before the reply, the node copies the objects of the renamed entries, and those that the store lists under a renamed merged directory.
- Under a renamed directory's cutoff, a later object gives way to the version that has a copy. Listings, lookups and the prefix lock's scan share that filter.
- The copy to the new key reads the fallback copy if the old key has no version from before the rename. So does a client whose read fails.
- The copy stays while the old key's prefix is locked, or the key is owned by anything but the file at its own path.
- A rename in an imported directory now returns after its cutoff too, or it would take an overwrite that follows it.

**Rejected on paper.** Giving the listed objects entries before the reply. A job that deletes its failed attempts directly, and is then committed by a rename, would keep them for ever, because the store lists and serves a deleted object for a lag bound.

**What cannot be fixed** by a call that returns within a lag bound:

| history 1 | history 2 | why they conflict |
| --- | --- | --- |
| A producer deletes `d/f`, and a client then renames `d`. | The client renames `d`, and the producer then deletes `d/f`. | A delete has no date, and the store may show the object until the same instant in both. The first must not list the file, and the second must. ListGuard assumes the first, unless the file has an entry or is written again. |
| A producer writes v1, a client renames, and the producer writes v3. | The producer also writes v2 just before the rename. | The store may show v1 and then v3 in both. No request can read v2, so the file gets v1. |

A rename that returned only after the lag bound would avoid both. It was not built: the default is 90 s, and S3 clients time out after 60 s.

**What else remains.** No fallback copy is made in a directory that a client created, under `reconciler.exclusive-paths`, for a client's top-level file, or in a new cluster's first lag bound.
What is not copied within two thirds of the client's timeout is copied after the reply, and not at all if that node fails.

**Tests.** Eight cases of `FallbackCopyTest` for renames failed before the fix. Two more aim at the table's rows, and are expected to fail.

**Cost.** One more copy and delete for each such file, paced by `reconciler.max-directory-rate`, and up to three if the client's request is hedged. The reply waits for them.
A restore moves the copies that exist at that time to `lost+found`. Latency was not measured.
