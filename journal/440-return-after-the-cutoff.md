# K4, K11 (b): A rename or delete covered direct writes that followed its return

It was a documented limit, and an independent tester (a model) reproduced it on real processes. A write up to 2 s after the return was renamed or deleted with the directory, or stayed hidden after a file's delete.

**Cause.** The store dates objects in whole seconds, so a removal covers every date up to a cutoff that lies in the future. Entry 156 rejected waiting for it, because of the latency.

**Model first.** The simulation's model allowed 3.5 s after every call. It now allows none after an applied rename or delete in a directory that is certainly merged.
Without the fix, 20 of 128 seeds with direct writers then failed. The model of `verify faults` has the same rule.

**Fix.** The logged result of such a call has its cutoff, and each reply says how long the store's clock needs to pass it. The client waits that long before it returns. So does the delete of an absent key.
A wait in the node would use up the request's timeout, cause hedges and hold admission slots.

**Test.** `AdjacentDirectWriteTest`: four cases failed without the fix.

**Cost.** About 3 s for each rename or delete in a merged directory at the default `reconciler.clock-margin` (computed: twice the margin, plus one second), and once more for each emptied parent that a gateway removes.
A batch waits once, and concurrent calls wait together. Imported directories and those that a client created do not wait.

**What remains.**

- Older clients and gateways do not wait.
- A top-level path that a client created does not wait. The root is merged in every cluster, so this is a choice of latency and no impossibility. A write within 2 s of such a delete stays hidden, and is reported.
- Amazon S3 dates a multipart upload at its start. An upload that started before the call and completed just before it, and one that completed after the return, have the same date,
  and with lag the store shows both at the same time. The first must follow the call and the second must not.

**A case that the wait affects.** `acknowledged_delete_is_ignored` needs 40 deletes that are acknowledged within a lag of 2 s, and now gets none. Its listing is right. With a lag of 8 s it gets all 40, and passes.
