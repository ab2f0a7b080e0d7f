# The reconciler deleted or overwrote direct writes

**Bug.** K1, known from entries 156 and 160, and reproduced by an independent tester (a model). A producer wrote a key again some seconds after its delete through ListGuard, and the write left the bucket.

**Cause.** The DELETE followed the call by a lag bound, so that open readers could finish. The LIST before it need not show the writes of the last lag bound.

**Fix.**

- The DELETE of a producer's file in a merged directory is sent before the reply. Whatever it hits preceded the call or was concurrent with it. A repeated request waits for it too. That removes the window; it does not move it.
- An unacknowledged DELETE of such an object is not repeated once the store no longer shows the key.
- Every other request on a key that may have a direct writer follows a HEAD, which can show what LIST does not. That only narrows the window.

`bin/simulate --step 3 2 6000` lost 299 of 95,097 direct writes at the commit before the fix (afa01ee), and 168 of 94,786 with it (706d5c8).
Two seeds failed before it for other causes, and none with it. `verify faults` was not compared.

**What cannot be fixed.** Take a request that is sent at time T, after the reply, on a store without conditions. In one history nobody writes the key. In the other a producer writes it just before T, and every read is stale for the lag bound.
All answers up to T are equal. The first history needs the request, or the bucket never converges; the second forbids it. That holds for every T, so a longer delay only moves the window, and was not built.

**What remains.** These requests still follow the reply:

| request | why |
| --- | --- |
| deletes and copies after a directory's delete or rename | Its objects are known only a lag bound later, and may be 100,000. |
| the copy of a new or renamed file, and the delete of an overwritten or renamed one | A copy is verified only after a lag bound. Sending a new file's first copy before the reply was not tried. |
| the delete of a client's own file, or of one in an imported directory | Open readers keep their grace there. |
| a DELETE that the store refuses or delays past the call's timeout | The delete is already committed. |

**Tests.** In `DirectWriteLossTest`, three of the seven delays of `rewriteAfterTheDeleteOfAnAdoptedFileSurvives`, `deleteWhoseReplyIsLostIsNotRepeated` and both `...OnlyHeadShows...` tests failed before the fix.
Both `...NoRequestShows...` tests aim at the remaining window, and are expected to fail.

**Cost.** A file's delete in a merged directory waits for up to three index reads, two commits, a HEAD and the DELETE. Open readers of that file fail at once, as on the store itself. The other requests take one more HEAD each. Latency was not measured.

An independent tester (a model) reported the missing grace as a regression. The fix stays, because a failed read is less harmful than a lost write.
A copy to a staging key before the DELETE, which readers would fall back to, could keep both, and was not built. `DirectWriteLossTest.adoptedFileInAMergedDirectoryKeepsTheDeleteGrace` is expected to fail.

P28 changed too: a direct write within W of the delete that precedes the reply may now be deleted. It used to stay in the bucket, hidden.

**The control of `verify pruning`.** `RemovedSafeguard.PRUNE_VERIFICATION` also disables the early DELETE. Running the scenario under `reconciler.exclusive-paths` instead was tried, and the control then missed its planted defect.
