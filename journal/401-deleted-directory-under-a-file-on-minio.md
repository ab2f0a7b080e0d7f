# Deleted files returned on MinIO after a file had used their directory's name

**Bug.** A lead of an independent tester (a model), reproduced on the simulator with `object-hides-prefix`. After `rm -r /d; put /d`, the objects under `d/` were never deleted. After the retention, `rm /d` listed them again.

**Cause.** The leak is that of entry 400. The sweeper then took MinIO's empty listing of `d/` as proof that the retained tombstone hid nothing.
That needs no leak: an object that an authoritative directory hid, and that stays at its key by design, returned in the same way.

**Fix.** The sweeper keeps a row without a verified delete while ListGuard owns an object at the key of one of the row's directories. That also keeps hiding what an earlier version leaked.

**Tests.** `MinioListingTest.fileAtTheNameOfADeletedDirectoryLeaksNoObject` and `retainedTombstoneOutlivesAFileThatHidesItsObjects` failed before the fix.

**Cost.** Those rows stay for as long as the file exists.
