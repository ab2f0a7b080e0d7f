# A slow batch delete could outlast a restore

**ID:** the second half of K7. **Found by** a model that read journal 191.

**Symptom.** A file was deleted after the backup, and its staging object still existed at the restore. The old cluster's request then removed the object, and left the restored file unreadable.

**Cause.** A store checks a request's deadline when its headers arrive. A batch delete has a body, which can arrive at any later time.

**Fix.** Each staging object has its own DELETE, as natural keys already did. A node has at most 128 of them in flight.

**Test.** `RestoreTest.aSlowRequestOfTheOldClusterDeletesNothingAfterTheRestore`. Its first version passed without the fix, because one of some 80 retries was applied before the restore.
It now ends the cluster after the first request.

**Cost.** `experiments/reconciler-cost/run.sh` counts 4.10 store requests in a file's life, against the 3.01 published before. The effect on throughput was not measured.
