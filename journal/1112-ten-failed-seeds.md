# 1112: Ten failed seeds with direct writers

**Problem.** At e0eb71e7, nine seeds below 100,000 and one with a retention failed with a lost, missing or leaked object. Six reported the DELETE of a staging key, so the [earlier switch](1110-final-copies.md) was suspected of deleting fallback copies too soon. It does not: a fallback copy's source is a natural key, so it is never final.

| seed | cause | result |
| --- | --- | --- |
| 3608, 12335, 39683, 48716, 50330, 95357 | [K1, reported twice](702-loss-reported-twice.md). The reconciler deleted a rewrite with the same bytes at its natural key, within the lag, and the checker counted that. A rename's fallback copy then read the version from a stale replica, and was deleted in turn. | Open, as K1. The checker is unchanged. |
| 69020 | `simulation 4`, as seed 41291 of [entry 1091](1091-seven-failed-seeds.md). A rename was blocked (K3), and the final listing preceded the split of its tombstone. A listing added at the question of convergence has the write. | That write is not lost. The seed still fails. |
| 80843 | K60: a rewrite while the directory was away, a rename back, and another rename. A client then overwrote the file. | Open. K60 now includes overwrites. |
| 1475 | New, in a rule that e9135f9c has too. If one scan resolved the fallback copies of a delete and of a later rename of that key, `FallbackRetention` kept both while the rename's copy was blocked. | Fixed: only a rename's copy waits for a rename. |
| 2000005451 | New, and only with a retention. A producer wrote a key 0.03 s before a client's overwrite and 0.04 s after it. The retained file covers the second of its own object, so its expiry deleted the later write. Without a retention both stay. | Open, as `simulation 5`. |

The coverage of a retained file is a date in seconds, which its copy also uses to select its source. Excluding that second needs a separate field for the release.

| seed | 3608 | 12335 | 39683 | 48716 | 50330 | 95357 |
| --- | --- | --- | --- | --- | --- | --- |
| from the rewrite to the DELETE at its key, s | 10.4 | 6.4 | 1.5 | 7.8 | 3.3 | 10.1 |
| lag, s | 12 | 8 | 4 | 8 | 4 | 12 |

## Is a recent change the cause?

Each of the nine seeds without a retention was replayed with a change patched out. For 12335, 48716 and 80843, the first three were removed together.

| removed | result |
| --- | --- |
| final copies (1110) | All nine fail with the same version. |
| the wait of shared reference checks | The same. |
| subtree claims and releases ([1120](1120-subtree-rows.md)) | The same. |
| the wait of a hedged delete ([1133](1133-hedges-of-shared-deletes.md)) | 12335, 50330 and 95357 pass. The other six fail as before. |

Those three passes do not show a cause, because a seed gets another history from the first changed request on. In 12335 and 50330 the harmful DELETE follows an overwrite, which has no early DELETE to hedge.
In 95357 it follows a delete whose early DELETE timed out, and that happens without the hedge's wait too.
The 100,000 seeds lost 894 of 524,474 direct writes in the stated window, against 851, 907 and 855 at three earlier commits ([entry 1084](1084-checks-at-full-size.md)).

## Tests

`FallbackLeakTest.deletedFilesCopyDoesNotWaitForABlockedRenameOfItsKey` fails without the fix, and so does seed 1475.
Its first versions passed without it: the two claims have to be due in one scan, which takes an outage of the store, and the copy was gone again when they looked after 150 s.

`RetainedHistoryTest.retainedOverwriteTakesNoLaterDirectWriteOfTheSameSecond` is expected to fail. The same steps without a retention pass.
