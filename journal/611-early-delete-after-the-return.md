# K1: A DELETE that was claimed before the timeout followed the call's return

**Bug.** A lead of an independent tester (a model), who saw it destroy one rewrite. A delete in a merged directory was answered at its timeout while a DELETE was still queued or being retried. The producer wrote the key again, and the DELETE removed that object.

**Cause.** The request was signed for the whole request window, 15 s, and the call returned after 9 s.

**Fix.** These requests are signed until 1 s after the reply's timeout. A reply at that timeout makes the client wait until the store's clock is 3 s further, which also covers the later timeouts of hedged attempts.
An expired DELETE is repeated after its claim has settled, and after a LIST and a HEAD.

**What remains.** A request that the store accepts before its deadline, and applies some seconds later, can still follow the return. Older clients do not wait.

**Test.** `LateDeleteTest` failed before the fix. A first version with a lag bound of 8 s passed without it, because its request window was shorter than the return delay.

**Cost.** A delete that times out returns about 5 s after its reply, where it took about 3 s (computed).

## Two gaps in that fix

Both were found by reading, and then reproduced in a simulated cluster, where each destroyed the producer's rewrite.

| gap | fix | test in `LateDeleteTest` |
| --- | --- | --- |
| With a client timeout of 90 s, a hedge that started at 40 s signed a DELETE beyond the fixed 3 s. | The margin is 1 s and a third of the reply timeout, which is the most by which a later attempt's timeout can follow. | `deleteOfALateHedgeSparesAWriteAfterTheReturn` |
| An attempt whose scan failed replied without the wait, while the DELETE of another was on its way. | Such a reply makes the client wait as if the attempt had timed out. | `deleteOfAnotherAttemptSparesAWriteAfterTheReplyOfAFailedScan` |

Each test failed before its fix.

**Cost.** A delete in a merged directory that times out or fails in the store returns after eight ninths of the client's timeout and about 3 s (computed). At the default timeout that is unchanged for one that times out.

**What remains.** An attempt that a pause holds until after the call's return still sends its DELETEs, as in seed 42110 of entry 702. It cannot be told from a retry, and the reconciler's later DELETE of the same objects has the same window, which is K1.
