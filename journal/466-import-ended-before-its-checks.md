# `import` could return before its second checks

**Found by** an independent tester (a model), from reading. It repeated in the simulated cluster.

**Cause.** The second checks of an import are slot tasks. The backlog stops counting a partition's tasks at 4,096, so beside a large job the import count could be 0 while checks were pending.

**Fix.** The command asks for a count that reads on until it has found an import's task, and that confirms a 0 twice.

**Test.** `BacklogCountTest.findsTheSecondCheckOfAnImportBehindOtherTasks`, which failed without the fix.

**Cost.** The last poll of an import reads all slot tasks three times, as the last poll of `await-converged` does.
