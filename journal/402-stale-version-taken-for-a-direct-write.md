# An overwritten and deleted file reappeared at 30 lag bounds

**Bug.** overlay 3, found by an independent tester (a model). A file was overwritten, and deleted while its copy was unverified. It was listed again, permanently.

**Cause.** The LIST that resolved the copy's claim showed the first version again. `ClaimDecider.discardWrite` took that for a direct write over the copy, and ended the claim with no DELETE and no retained tombstone.

**Fix.** A claim records the store's time before its first request. A version that predates it is never the claim's copy and never a replacement of it, so the copy is deleted. Four related mistakes are fixed with it:

- A stale version with the copy's own ETag gave the tombstone its old date, which did not hide the copy.
- So did the object of an earlier attempt of the same claim.
- An unacknowledged copy counted as a direct write if the HEAD for its stamp was stale. A second tester (a model) saw such copies left behind. The claim now waits until HEAD shows the listed version.
- A claim whose object a direct write did replace retained nothing, so a stale listing could show that object again.

**Rejected.** Postponing the claim whenever the object is not newer than its deadline, as for a delete. A direct write shortly after the copy would stay hidden.

**Tests.** `RetainedTombstoneTest.overwrittenFileStaysDeletedIfAStaleListingShowsItsFirstVersion` (with other bytes), `deletedFileStaysHiddenIfHeadDoesNotShowItsListedCopy` and `copyThatADirectWriteReplacedStaysHidden` failed before the fix.
`ReconcilerPropertiesTest.nothingReappearsInMergedDirectoriesAtThirtyLagBounds` is new too; its 20 seeds did not reach the bug.

**Cost.** One more field in a claim, and one retained tombstone for each replaced object.
