# Direct writers, the gateway, the committer and a restore in the fault run

`verify faults` found no violation in 6.3 million operations at 68ce7d5, while the product destroyed objects and published rows twice.
It used only the Java client, and wrote to the bucket only before a subtree's first call.

## Choices

| problem | options | choice |
| --- | --- | --- |
| A direct write has no linearization point: it shows at any time within the lag, and may show and vanish. | Record it as a mutation with an unknown outcome in the existing histories. That allows too little (flicker) and too much (it may never apply), and says nothing about the bucket. Or keep a set of allowed end states per object. | The set, over one thread's steps per tree. Eight scenarios with random variants and delays aim at windows of about a second, which random calls would seldom hit. |
| Hidden objects keep `/` from converging. | Delete them before the bucket check, which adds a verification round and takes them out of the restore. Or give their directory its own check. | Its own check. Outside it, the count of problems must still be zero. |
| Without conditional requests, a rewrite just before the reconciler's DELETE can be lost. | Avoid the window by timing, which faults make impossible. Or allow every such loss, which also allows the old fault. Or ask the request log. | The log: the loss is allowed only if the last LIST or HEAD before the DELETE could not show the write. |
| A gateway request is several steps when it creates or removes parents. | Model the steps, or keep a file in every directory. | The file. Parent removal is in the direct writers' trees, whose model needs no order. |
| The distribution has no Hadoop. | Load a workload by reflection; start a second fault run from the Hadoop module's tests, which costs CI another cluster and minutes; or add Hadoop's shaded client to this module's tests. | The last. `FaultsCommandIT` passes its workers to the command's constructor. |
| The bucket check needs an idle cluster, and a restore is only interesting with work pending. | Restore an old backup after convergence; or start a second, short load after the checks. | The second load. The known restore fault needs a swap just before the backup and a kill during its copies. |

## On c5a2355

The new checks ran against that commit's jars, on 8 cores at a load average of 20 to 50.

| workload | run | violations |
| --- | --- | --- |
| direct writes | 36 trees, 3 faults, convergence timeout cut to 45 s | 54: destroyed marker content, late writes deleted or under the new name, 2 deleted rewrites, unreadable renames, an ignored delete, lost attributes |
| gateway | 25 s, 5 faults | 2 paged listings that were no snapshot |
| committer | 12 pairs, 3 faults | 3 of 3 jobs that were started twice left 600 rows for 300; 2 of 3 sibling outputs mixed their rows |
| restore | 500 files | 16 entries of swapped directories were missing |

## After the fixes

At a load average of 30 to 80, so with few calls:

| run | faults | checked operations | trees | pairs of jobs | restored files | violations |
| --- | --- | --- | --- | --- | --- | --- |
| the options of `FaultsCommandIT`, twice | 4 and 6 | 7,083 and 9,543 | 52 and 69 | 4 and 8 | 872 and 1,469 | 0 |
| 4 minutes with store outages, clock jumps and gateway kills | 17 | 10,956 | 211 | 20 | 2,482 | 0 |

Each of the short runs lost one rewrite, inside the window that a store without conditional requests leaves.

## Wrong guesses

- The first sibling scenario always wrote its object before the delete, and found no loss in that run. At a lag of 1 s the store often lists the object
  in time. Now half of the trees skip that write, and all write just after the call.
- The first restore run killed the cluster 27 s after a backup that a fault had kept nearly idle, and found nothing. The fault round now starts at a random
  time before the backup, and the kill follows it by at least 5 to 15 lag bounds.
- The model first required a late write under a rename's destination to become visible. That directory is imported, and hides it.
- The long run restored no orphan, because a listing of the whole namespace delayed the kill until the bucket had converged. Only the changed directory is listed now.
