# Changes that were scattered over a large directory never reached the bucket

**Bug.** overlay 2, found by an independent tester (a model). At 40 ms of store latency, 769 of 1,000 deletes were unsent after 10 minutes.

**Cause.** `StoreProbe` sent one LIST after another for keys that are far apart. `ClaimSender` discarded an observation that was older than the request window, and each scan repeated the same group.

**Fix.** Nothing is discarded. If the observation is older than the request window when a request is due, a HEAD checks that one key again. So progress no longer depends on the latency, the group's size or the wait for permits.
Scattered keys are also listed in concurrent ranges of 64, since one such directory would otherwise hold up its queue partition for minutes.

**Rejected.** Chunks with their own observation times. The claims of one row, up to 1,000 keys, are committed together, and any chunk size has a latency at which it stops.

**Test.** `ScanProgressTest.scatteredChangesReachASlowStore`, at 100 ms of simulated latency, failed before the fix.

**Cost.** One HEAD for each request whose observation is old.
