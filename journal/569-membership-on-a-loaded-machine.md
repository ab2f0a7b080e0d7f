# `verify membership` has failed calls on a loaded machine

**ID:** K49. **Found by** a model that read the journal. Open.

**Run.** `verify membership --workers 4` at bf9f663, on 8 cores at load averages of 40 to 80. It checked 52,605 operations with no wrong answer. 25 calls failed: 20 as `UNAVAILABLE`, and 5 with an unknown outcome.

**Trace.** These figures are from the histories of the failing subtrees, in windows of 30 s.

| window | median lookup | failed calls |
| --- | --- | --- |
| the first, which ends 1 s after the first change begins | 1,695 ms | 10 |
| the end of the first addition | 882 ms | 13 |
| the other seven until the last move to an added node | 396 to 860 ms | 2 |
| the next two, with both removals | 330 and 58 ms | 0 |

No node was reported unreachable in a window with a failure, and every leader change in them was a transfer. The failed calls in the report ran for their whole timeout of 9 s.
A lookup takes no lock, so its latency shows how long the nodes waited for a core. A mutation or a recursive listing needs several such rounds in sequence.
That is the probable cause; no single request was traced.

**Fix.** One way in which such delays stop all progress is [fixed](563-slow-coordinator-never-commits.md). It gives `OVERLOADED`, which an earlier run had and this one did not.
No fix is known for calls that get too little CPU time for their timeout.

**After that fix.** One more run, at load averages of 50 to 60, checked 46,592 operations with no wrong answer, and 152 calls failed. 150 of them began in the cluster's first 11 s of load, when the median lookup of
that window took 6.5 s and the newly started nodes missed each other's pings. The other two began 1 s after a restarted node had opened its client port. So a cold JVM on a saturated machine is the common factor.

**No expected-failure test.** The simulation has no Raft and no membership changes. On real processes, the failure needs a machine that is too slow for the timeout, so its test would assert a speed.
