# tools-d 5: `import` failed for a directory that the store did not list yet

Found by an independent tester (a model), on real processes. `listguard import /legacy` directly after a producer's writes exited with "No such file or directory".

- **Cause.** The path is resolved at the request. Only the scan waited for a lag bound.
- **Fix.** The command repeats a request that gets `NOT_FOUND` until a lag bound, or its timeout, has passed, and says so.
- **Test.** `CommandLineIT.importOfAnAbsentPathWaitsForTheStoresLag` checks the wait, and failed without the fix. The tester's script, which has a store with worst-case lag, now passes.
- **Cost.** A mistyped path fails after L, and no longer at once.
- **What remains.** The lag bound comes from the cluster's status. With a token that has no read right on `/`, the command still fails at once.
