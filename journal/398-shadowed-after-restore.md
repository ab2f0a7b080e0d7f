# A file that is renamed twice after the backup can be shadowed after the restore

**ID:** restore 1. **Found by** the new check of `RestoreModelTest`, in seed 35 of the first 60. Open.

A directory is renamed after the backup, and converges. A file in it is then renamed, and a directory takes the file's name. The index is lost when the bucket has both `x` and `x/`.
The restore prints `removed` for the file's path in the backup. It leaves the new parent to the store, where `x/` hides `x`, as in any bucket with both keys (K17).
The bytes stay in the bucket.

The restore could find the object only by listing every directory that its backup leaves to the store, which can be the whole bucket. That was not tried.
The model's check was left strict, so a range of seeds can fail with this. `RestoreTest.aFileThatALaterDirectoryShadowsKeepsAName` is marked as expected to fail.
