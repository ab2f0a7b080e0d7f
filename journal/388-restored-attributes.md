# A restored file had its attributes from before an overwrite

**ID:** operator 11. **Found by** an independent tester (a model).

**Symptom.** A staged file was overwritten after the backup with the same bytes and other metadata. The restore showed the old metadata, and printed no difference.

**Cause.** An object with the file's ETag counted as its copy if the source was gone.

**Fix.** An object from after the backup must also have the file's origin in its stamp. Otherwise the file follows the object, and is reported as `replaced`.

**Test.** `RestoreTest.anOverwriteWithTheSameBytesReplacesTheAttributes`. **Cost.** One HEAD for each file that was copied after the backup.
