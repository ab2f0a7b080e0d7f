# K1: A DELETE that was claimed before the timeout followed the call's return

**Bug.** A lead of an independent tester (a model), who saw it destroy one rewrite. A delete in a merged directory was answered at its timeout while a DELETE was still queued or being retried. The producer wrote the key again, and the DELETE removed that object.

**Cause.** The request was signed for the whole request window, 15 s, and the call returned after 9 s.

**Fix.** These requests are signed until 1 s after the reply's timeout. A reply at that timeout makes the client wait until the store's clock is 3 s further, which also covers the later timeouts of hedged attempts.
An expired DELETE is repeated after its claim has settled, and after a LIST and a HEAD.

**What remains.** A request that the store accepts before its deadline, and applies some seconds later, can still follow the return. Older clients do not wait.
Two more cases were found by reading, and not run. With a client timeout far above the default, a hedge that starts much later has a timeout beyond the fixed 3 s. And an attempt whose scan fails replies without the wait, while another may still send DELETEs.

**Test.** `LateDeleteTest` failed before the fix. A first version with a lag bound of 8 s passed without it, because its request window was shorter than the return delay.

**Cost.** A delete that times out returns about 5 s after its reply, where it took about 3 s (computed).
