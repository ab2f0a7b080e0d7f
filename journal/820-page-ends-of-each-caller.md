# Page ends belong to one token, and a complete page has one too

IDs: clients-b 6 (entry 601) and a find of an independent tester (a model), both on real processes.

## Problem

- A loop that sends its last key until a page is empty listed a renamed file twice, because only truncated pages were recorded (entry 321).
- A new listing with `start-after` got 400 for up to 6 hours if any client's page had ended at that key before a commit, even a page that was continued by its token.
- Each truncated page was a replicated write. Recording every complete page as well would have added one to nearly every listing.

## Decision

| change | what it gains by itself |
| --- | --- |
| A page end's rows are keyed by the token of the S3 key pair. | Another token's pages cause no refusal. |
| Using a page's continuation token removes its rows. The token carries a random listing id, so a listing by last key with the same snapshot keeps its own. | The tester's two clients share one key pair, as all clients of a local cluster do, so the first change alone would not have helped them. |
| A complete page is recorded. A later plain key is refused if a listed key was renamed and a rename put a key after it, unless its page is empty. | The loop gets a refusal instead of a second name. A loop that starts again passes at once. |
| A gateway remembers the complete ends that it has recorded, for an hour. | Listing an unchanged directory again writes nothing. A record covers only pages whose snapshot is not older than its own. |
| Up to four prefetched pages share one write, which also removes the used ends. | 28 updates for 100 pages instead of 99, counted in `ListingPrefetcherTest`. A listing of 2 pages has 2 instead of 1, and one of 3 pages has 4 instead of 2. |
| `token create --bookmarks` | No record, no check and no refusal. It is off by default, because the gateway cannot tell such a reader from the loop. |

The first listing of a directory with a given last key now costs one write, which it did not before. Latency was not timed.

## Designs without that write

None of these was built. Each was rejected on an input.

| design | input that it gets wrong |
| --- | --- |
| No record: refuse when a rename of the last 6 hours has crossed the key. | Every reader with a bookmark is refused after every commit from `_temporary`, although it has never listed. |
| One record for each token and period, "has listed something". | An engine that lists all the time and also uses `start-after`, as Delta Lake does for its log, is refused after its own commits. |
| Write the records after the reply, in batches. | A gateway that is killed in between loses them, and the loop continues on another one with a wrong answer. |
| No record for a page that was requested by token. | A client that falls back to its last key in the middle of such a listing loses the protection that it has today. |
| Scope by client address as well as token. | A loop behind a pool of proxies loses its protection. |

## What remains

- K10 is narrower in that the other listing must have the same key pair. It is wider in one case: if that listing uses its token, it removes the last row, so the paused loop is unprotected even if the other page preceded the rename. A row for each listing would fix that, but every `max-keys=1` probe would then leave a row for 6 to 12 hours.
- A client that sends a token, loses the reply and then sends the previous page's last key is served as a new listing.
- Prefetched pages of an abandoned listing stay recorded: up to 7 instead of 1.
- Rows of earlier releases have no token in their key. They expire unread, so a loop by last key that spans the upgrade is unprotected.

## Tests

`GatewayRequestsIT.loopUntilAnEmptyPageListsARenamedFileOnce` was an expected failure. `startAfterIsServedAtPageEndsWhoseTokensWereUsed`,
`GatewayUsersIT.pageEndRefusesOnlyItsOwnTokenUnlessThatUsesBookmarks` and five cases of `MutationGuardTest` are new.
