# Directory modes, `adopt` and `release`

**Problem.** Return delays, fallback copies, early deletes and imports of earlier writes exist only for direct writers. Four predicates decided them, each differently.
`reconciler.exclusive-paths` turned off three, needed a restart, and left the 3 s wait. An import left the wait of renames. So no user could make an existing table as fast as a new one.

## Where the mode is stored

| option | result |
| --- | --- |
| In the directory's entry, inherited along the path. Renames and backups keep it for free. | Designed first, not built. Spark's overwrite deletes the table's directory, and the mode with it. The root has no entry. `release /a` cannot find an adoption at `/a/b` without a scan, so entries needed timestamps and a flag on every ancestor. A shared directory that is renamed into an adopted tree would inherit its cutoff, and lose its newer objects. |
| **One cached row, keyed by path,** as for protections. | Chosen. Exclusivity is a fact about a range of keys, so the cutoff applies to an object by its key, and the import of a renamed directory needs no further state. A rename at or above a rule copies it, which is rare. |

A copied rule leaves with its directory. Otherwise a nightly rename to a new name would fill the row, and a deleted path would hide a later producer.

## One write instead of two phases

An adoption is safe only once the store shows the earlier direct writes. A second write after the lag bound would need a task, and a client that waits for it. The rule has a start date instead, and each node compares that with its estimate of the store's clock, which errs toward shared.
The client sleeps until then, plus 2 s for the nodes' estimates: 98 s at 90 s of lag, for any size.

## Hiding a direct write before the first use

Without a date, a write into a directory that nobody had used would be imported with the rest. So the store's answers are filtered by the rule's cutoff.

- **Not the cutoff of a rename.** That one also means "this directory has left its prefix", and turns off the tombstones of removals at the path. Reusing it would have let deleted objects back in.
- **Common prefixes have no date,** so each costs one LIST, which the node remembers. The first listing of an adopted table of 10,000 partitions therefore sends 10,000 more LISTs than a shared one. Skipping them would show an empty directory for a hidden write. A flat listing would make both cheap.
- **Owned objects pass.** Otherwise the search under a client's directory, whose objects are all newer than the cutoff, would read the whole subtree.
- **A restore renews the cutoffs.** It leaves the files that followed the backup to their merged directories, where the old cutoff hid them.
- **`fsck` missed a hidden prefix** at first. Its own lookup imported the directory between its two checks, and the finding then had another spelling.

The import is requested by the LIST itself, in `StoreView`. So authoritative directories pay nothing, and lookups, mutations and recursive listings all count as uses. The old hook ran after every listing.

## Results

Median of three, or one run for 100,000 objects. One caller, 20 ms store, 90 s lag, 1 s clock margin, and three nodes, the store and the client on 4 cores. The adopted table had not been used before, so some calls include their directory's first LIST.

| ms | merged, before | adopted |
| --- | --- | --- |
| mkdir | 4,068 | 16 |
| commit | 4,082 | 20 |
| delete a file | 4,343 | 16 |
| rename a file | 3,398 | 139 |
| rename a directory of 10 | 3,521 | 22 |
| overwrite 10 files | 6,773 | 51 |
| overwrite 100,000 | 16,063 | 104 |
| rename 100,000 | 6,033 | 107 |

## Limits

- `release` cannot make an imported directory merged again, because a shard's header records its import for good. A producer that returns there needs an `import` after its writes.
- A direct overwrite in a directory that has not been used hides the file, since the old version is gone and the new one is past the cutoff.
