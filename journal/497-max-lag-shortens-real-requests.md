# `cluster start --max-lag` shortened `store.longest-request` for a real store

**Found by** an independent tester (a model).

**Symptom.** `--store-nodes 0 --max-lag 1s` gave 1 s, which only the simulator guarantees.

**Cause.** Only `cluster configure` kept the default for a real store.

**Fix.** Both commands share that rule.

**Test.** `ClusterCommandTest.maxLagDoesNotShortenTheRequestsOfARealStore`.

**Cost.** Such a cluster allows 30 s for a request to settle, unless `--set` changes that.
