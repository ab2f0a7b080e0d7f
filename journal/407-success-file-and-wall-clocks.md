# `_SUCCESS` was ordered by wall clocks

**Bug.** A lead of an independent tester (a model), reproduced on the simulated cluster with the store's clock a minute ahead. `_SUCCESS` reached its key before a file that had been committed earlier.

**Cause.** `Relocator` skipped the files whose modification time was more than 5 s after that of `_SUCCESS`. Those times come from the clocks of different nodes, or from the store's.

**Fix.** It compares slot versions, which the sequencer orders. A rename, an import or a copy also gives a slot a new version, so only a client's upload can count as later. Every other file delays `_SUCCESS`.

**Failed attempt.** The first fix took the later rename of a staged file for an upload. Another tester (a model) found that; `SuccessFileTest.waitsForAnEarlierUploadThatIsRenamedLater` failed with it.

**Rejected.** Waiting for every file. A table with continuous appends would never get its `_SUCCESS`.

**Test.** `SuccessFileTest.waitsForAnEarlierFileWithALaterModificationTime` failed before the fix.

**Cost.** Later renames into the directory now delay `_SUCCESS`, and the check also reads later subdirectories.
