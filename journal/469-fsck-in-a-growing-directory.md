# `fsck` dropped a finding in a growing directory

**Found by** an independent tester (a model), as tools 2. With a client adding files, `fsck` exited with 0 although an object was missing.

**Cause.** The second check read one page from the cursor of the first. New names pushed the faulty one onto the next page, so it counted as not repeated.

**Fix.** The second check continues until it has covered the last key of the first.

**Test.** `FsckTest.findingsSurviveFilesThatAreAddedBeforeTheSecondCheck`, for a page of entries and a page of the store. It fails without the fix.

**Cost.** One more page for each 1,000 names that were added within the page's range.
