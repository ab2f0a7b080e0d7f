# K11 (c): A second rename left an earlier write hidden

It was the remainder of entry 520. A producer's write that preceded its new directory stayed hidden at its key after two renames of that directory, or a rename of an ancestor or of the write's subdirectory.

**Cause.** Only the first rename of the directory itself, out of a merged one, moved its pending import.

**Fix.** Each rename of a directory reads the pending imports at, above and below its source. It moves those at and below it, and adds one for its part of each import above it.
An import lists every path that its directory has had, and a tombstone under any of them excludes an object. [Entry 730](730-renamed-import-added-a-deleted-file.md) keeps those tombstones.

| option | why it lost |
| --- | --- |
| Let the rename wait for the import. | Within L, a new directory with an earlier write looks like one without. So every job that commits a new directory would wait L. Not built. |
| Follow any number of renames. | A loop of n renames of one subdirectory to new names would carry n imports with up to n paths each. An import is dropped at its tenth path. |

**Tests.** In `AdjacentDirectWriteTest`, `earlierWriteFollowsTwoRenamesOfANewDirectory`, the seven cases of `earlierWriteFollowsEveryRenameAboveIt`, `earlierWriteFollowsTheRenamesOfABatch` and
`earlierWriteThatWasDeletedAtAnIntermediatePathStaysDeleted` failed without the fix. `renameOfARecreatedSubdirectoryShowsNoEarlierWrite` passed before too, and guards the new code.

**Cost.** Two reads in partition 0 for each call that renames a directory outside a temporary one. For each import that it affects, a path lookup, up to two rows there, and one LIST later.
On a loaded machine, a tester's 50 batches that moved 5,000 subdirectories out of a new directory took 17 s, against 6 s before.

**A bug of that fix (review-i 1).** An independent tester (a model) moved 3,000 subdirectories of a new directory into a table in one batch. A rename of that table then timed out.
By reading, it rewrote 3,000 imports, and conflicted with each one that the importer dated or ended. A call that affects over 64 imports now moves only those whose own directory it renames first, as before this entry.
`renameMovesABoundedNumberOfImports` failed without that, and the tester's script now passes.

**What remains.** The object stays hidden, and `fsck` names it, in these cases. No fix was attempted for the last four.

- A rename affects over 64 imports. `earlierWriteFollowsARenameAboveManyImports` is expected to fail.
- Its directory gets a tenth path before the import. `earlierWriteFollowsTenRenames` is expected to fail.
- Its directory is in, or passes through, a temporary directory, where a recursive delete leaves no retained tombstone. `earlierWriteInASubdirectoryOfATemporaryDirectoryIsListed` is expected to fail.
- The rename reads the imports just before a concurrent creation or rename commits one. A transaction has no condition on a range of rows.
- After the write, a delete covers its name in another directory that has one of its paths then (review-i 2). Retained tombstones are kept by path. `deleteInAnotherDirectoryOfItsLaterPathHidesNoEarlierWrite` is expected to fail.
- The object is a directory marker. `newDirectoryHidesNoEarlierMarker` is expected to fail.
