# Paging by last key listed a renamed file twice

ID: K10. Found by: a model that reviewed the documented limits; reproduced by an independent tester (a model).

- **Symptom.** A rename between two pages showed a file under both names or neither.
- **Cause.** A plain key names no snapshot.
- **Fix.** `PageEnds` logs where each truncated page ended, and `RenameLog` each rename. A plain key is refused if a page ended there in the last 90 to 120 s and later renames touched both sides of it. A bookmark at which no truncated page ended is served.
- **Test.** `GatewayRequestsIT.lastKeyIsRefusedAfterARenameAcrossIt`. The tester's script does not expect a refusal. An adapted run got `InvalidRequest`.
- **Cost.** One index write for each truncated page, one read for each plain key, and one history row for each rename; not timed. A restarted loop whose page ends at the same key is refused for up to 120 s.

## What that fix missed

Independent testers (models) named the first two from reading. Each was then reproduced.

| case | cause | fix |
| --- | --- | --- |
| A listed file was renamed out of the prefix, and back under a later name after a later page. It was listed twice. | Each check saw one side touched. | A page end records that a listed key has been renamed, and passes that on. A later rename to the unlisted side is refused. |
| More than 10,000 renames in one partition, anywhere, failed every plain key. | The check read all renames of the cluster from the history. | Renames are rows by period and key. The check reads only its own prefix. |
| A loop that paused over 90 s listed a file twice. | Page ends and renames expired. | The rename rows, and the last page end at each key, last 6 hours. |
| A loop that renamed each listed file out of the prefix was refused. | The last key counted as a directory too, which is on both sides. | The log knows a file from a directory. |

A file that is outside the prefix at one page's snapshot, and returns before the key, is omitted. That is right for that snapshot. Refusing it would also refuse a new listing after any rename within one page.

**Tests.** `GatewayListingIT.fileThatLeavesThePrefixAndReturnsAfterLaterPagesIsNotListedTwice`, and in `MutationGuardTest` `renameAcrossAnOldPageEndIsDetected`, `pageEndIsProtectedForHoursAndThenExpires`
and `renameOfTheLastListedFileOutOfThePrefixCrossesNoPageEnd`, failed without the fix. So did a version of `manyRenamesElsewhereCrossNoPageEnd` with 50,600 renames. That is too slow for the build, so the test writes their rows directly. The earlier code has no such rows. With its defect planted again (a read of all renames that fails above 10,000), that test failed, and no other of its class.

An independent tester (a model) found that a gateway of 7cc3334 refused a token with the new flag in a third field (review-f 3). The flag is now inside the index's token. The first test above checks the token's form, and failed without that.

The new check at first had no bound on a key's depth or a snapshot's age. `pageEndThatNeedsAnUnboundedCheckIsRefused` failed without one.

**Cost.** Two rows for each rename for 6 hours, at most 2,048 for a batch, and one for each distinct page end for 6 to 12 hours; not timed.
A reader whose bookmark is the end of a truncated page is refused after a rename across it, until 6 hours have passed or a new listing ends a page there.

## No rule covers every pause

Listing X ends a page at key k, and a rename crosses k. After any time T, listing Y ends a page at k. Then a request arrives that starts after k.

| history | sender | right action |
| --- | --- | --- |
| 1 | X, which paused | Refuse, or X counts a file twice. |
| 2 | Y, while X has ended for good | Answer. |

ListGuard receives the same requests in both. A rule that refuses for every T makes the prefix unlistable by last key for good, after one rename and one abandoned or token-paged listing.
A rule that answers from some T on is wrong in history 1. T is 90 to 120 s. `MutationGuardTest.oldPageEndIsProtectedAfterAnotherListingEndedThere` is expected to fail.
Without Y, protection for every pause needs every page end and rename for good. It ends at 6 hours, the longest life of a continuation token.
