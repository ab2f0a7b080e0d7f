# Four known bugs that stay open

Each has a test in `StoreLimitsTest` that is expected to fail.

| bug | why it stays |
| --- | --- |
| K15: a deleted file reappears in a merged directory at a lag above 240 L | Up to a sweep, a store that has applied the delete everywhere and one with a replica that will return give the same answers. Only a tombstone that is never pruned is safe for the second, and 40 million deletes a night must be pruned. Hiding every old object under the prefix would hide its undeleted files, unless they have entries, which is an import. |
| K25: the source of a renamed object that is archived, has a customer's key or has no room for the stamp | The store refuses the first two copies. A copy without a stamp was not built: after a lost reply it could not be told from a direct write, so a deleted file could reappear. |
| K25: an overwrite within W of a direct write | The object's date does not say which came first. Deleting it could lose a later write. |
| K35: a key that a directory's rename makes longer than 1,024 bytes | The store cannot hold it. A refusal needs the longest key under the directory, which the index does not know for a merged one. |
| K41: the lag alarm after a direct delete | A copy that is acknowledged and then missing from LIST and HEAD looks the same if it was deleted directly and if the store lags. The alarm names both causes. |

## K15: an attempt, and why no fix exists

**Attempt.** A build whose sweep never prunes a retained tombstone passed `deletedFileStaysHiddenAtAnyLag`, and failed `RetainedTombstoneTest.tombstoneIsPrunedOnlyAfterASecondVerification`. The index would keep a row for every file that was ever deleted, so it was discarded.

**Proof.** Take two histories in which the store first shows the object `d/f`, dated t, to a listing long after t. In one, a client deleted `d/f`, and a stale replica has returned. In the other nobody deleted it, and the store was late in listing it.
The first must hide the file and the second must list it. Once the tombstone is pruned, the index is the same in both, and so are the store's answers.
A summary, such as a date before which unindexed objects are hidden, only moves the wrong answer to the second history. The brief requires the pruning, and promises nothing past the lag bound.

## K41: an attempt, and why no fix exists

**Attempt.** A build raised the alarm for a missing copy only if HEAD showed it, or if it was missing a second time. It passed `directDeleteOfAnUnverifiedCopyRaisesNoLagAlarm`.
It raised no alarm in a store whose listings and reads lag 3.5 L, where the unchanged build does: the HEAD before each copy leaves a cached 404. A missed alarm is worse than a false one, so it was discarded.

**Proof.** In one history a producer deletes the copy. In the other the store does not show it for longer than the bound. LIST and HEAD miss it in both, the copy is repeated, and the store then shows only the second copy. The answers never differ, and P34 requires the alarm in the second.

## Leads

Two leads of an independent tester (a model) were read and not run, because neither loses data or gives a wrong answer:

- A `createUpload` that is retried after a lost reply can leave an upload without parts. Nobody has its id, so it cannot complete.
- A `_SUCCESS` that waits for a file with a problem counts as pending, so `await-converged` fails at its timeout and not earlier.
