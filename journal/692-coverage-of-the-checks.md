# What the published checks and CI cover

**Found by** a model that reviewed the history of the tests, as K44, K45 and K54. None is a defect of the product.

| ID | state |
| --- | --- |
| K44: the published checks predated the protocol | The [results table](../docs/using/guarantees.md#checking-the-guarantees) names the commit of each run, and all are later than 7cc3334. The simulation still has no Raft, RocksDB, threads, restore or committer. Real power loss was not run again. |
| K45: no complete CI run of the final code | Closed, because CI passed on 7cc3334. |
| K54: CI's fault run is short | It now has the `gateway-retries` workload, and is otherwise the same: 60 s, one seed, 4 workers and 6 kinds of fault. The other faults run only in `verify faults`. No cloud store has been used. |
