# The retry in the direct writers' workload hides no failure

**Found by** a model that compared the tests with those of 7cc3334. Checked by a model that did not write the retry.

`DirectWriterWorkload` does not let two mutations overlap under one top-level name. It used to drop a call whose name was locked, and now schedules it again.
That call was never sent, so no answer of the product is retried or discarded. The thresholds of `SimulationTest` for applied calls are unchanged.

| the first 150 direct-writer seeds | failed seeds | calls | applied calls |
| --- | --- | --- | --- |
| without the retry | 0 | 1,035 | 645 |
| with it | 0 | 1,254 | 774 |

The retry stays.
