# A restore on MinIO dropped the files under a producer's object

**ID:** the restore's part of tools-b 2. **Found by** an independent tester (a model).

**Symptom.** A producer wrote the object `orders` beside the directory `orders/`. The restore reported every file of the directory as `removed`, although its objects could be read.

**Cause.** MinIO lists nothing under `x/` while the object `x` exists, and the restore took absence from listings alone.

**Fix.** If a listing lacks a backed-up file's object, source or marker, and an object has the key of one of its ancestors, the restore sends a HEAD for that key.
Files that were added under such a prefix after the backup cannot be found, because the store offers no way to learn their names.

**Test.** `RestoreTest.anObjectThatHidesItsPrefixFromListingsRemovesNoFile`.

**Cost.** One HEAD for each directory above a file that is not listed at its key.
