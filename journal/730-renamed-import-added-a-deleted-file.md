# The import that follows a rename listed a deleted file

Found by a developer (a model), by reading the fix of K11 (c) in entry 520, and then in a simulated cluster. It needs no fault.

- **Symptom.** A producer wrote `day/f`. Before the store listed it, a client created `day`, wrote and deleted `day/f`, and renamed `day` to `output` 5 s later. `output/f` was then listed with the producer's bytes.
- **Cause.** Only the file's tombstone kept the import from adding that object. The pruner retains a tombstone if the store has an object at its key, and it looked at `output/f`.
  The purge of a directory that is deleted as empty also dropped each tombstone from before its last rename.
- **Fix.** No tombstone is pruned under an import that has followed a rename, and the purge retains those tombstones while such an import is pending.
  A rename that moves such an import fails its commit if the import has ended meanwhile, and is planned again.
- **Test.** Both cases of `AdjacentDirectWriteTest.renamedNewDirectoryShowsNoEarlierWriteAtTheKeyOfADeletedFile` failed without the fix.
- **Cost.** One read in partition 0 for each batch of tombstones. Those in such a directory stay until about L after its rename. Not timed.
