# On MinIO, `import` and `fsck --repair` dropped intact files

**Found by** an independent tester (a model), as tools-b 2. After a producer put the object `orders` beside the directory `orders/`, each command removed all of that directory's files from the namespace, and exited with 0.

**Cause.** MinIO lists nothing under `x/` while the object `x` exists (entry 400). Both commands took two listings that missed an object as proof of its delete.

**Fix.** An object that LIST misses counts as missing only if HEAD misses it too. `fsck` then reports only the object `x`.

**Test.** `MinioListingTest.objectAtTheNameOfADirectoryRemovesNoFile`.

**Cost.** One HEAD for each missing object in each check of `fsck`, and in the second check of an import.
