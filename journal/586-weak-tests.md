# Tests that had lost their strictness, and planted defects that no test noticed

**Found by** a model that reviewed the history of the tests, as K50 and K51. The changes below are by a model that wrote none of the originals.

## K50

Each defect was planted in a copy of the source, and its test in `SettlingTest` then failed. They run on the simulated cluster. `verify faults` on real processes is unchanged in this respect.

| planted defect | test |
| --- | --- |
| `rename-settles`: a copy does not wait for the writes that its rename covers. | `copyOfARenamedFileWaitsForAnEarlierOverwrite` |
| A claim ends a lag bound early. | `claimOutlivesTheLastEffectOfItsRequest` |
| The pruner makes neither claim check. | `tombstoneStaysWhileItsKeyIsOwned` |

**Failed attempts.** Two versions of the first test compared only the copy's bytes, and passed with the defect. In the traced run, the early attempt ended after its HEAD of the source, and sent no copy. The test now also requires that no claim starts early.

## K51

- **Pacing.** The removed assertion was a lower bound on elapsed time. `PacedEventLoopTest.taskDoesNotWakeASleepingLoop` uses a poll interval of a day, and wakes the thread itself. It failed with the sleep removed.
- **The throttled delete.** The bound of 250 requests cannot return, because each key needs its own DELETE (entry 160). `ThrottledDeleteTest` counts on the simulated cluster:
  the store applies no key's DELETE twice, and retries are delayed. No defect was planted for it.
- **The same test on real processes failed once,** with 4,037 requests against a bound of 4,000. It counted every DELETE of the shared store, also those of an earlier test's staging objects and of the delete's own fallback copies (entry 502).
  After the test that creates 300 files, one run had 5,151 requests for 3,542 keys, or 1.45 for each. The bound is still 1.6 for each key, and the keys are now counted in the store's request log.
- **The bound of 4,000 is back,** restored by a model that wrote neither version. A ratio over all deleted keys let every deleted staging object add to the allowance.
  The simulated store now counts requests by top-level prefix, and the test allows 4,000 for its own prefix, with every DeleteObjects request included. The ratio over all keys stays as a second assertion.
