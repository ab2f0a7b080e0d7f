# A late `confirm-disk` confirmed the disk of a later process

**ID:** a lead of tools-b. **Found by** an independent tester (a model), from reading.

**Symptom.** A request that was made for one process of a node released the replicas of the next. A paused node can forward such a copy after the operator has emptied that disk, which can lose acknowledged writes.

**Cause.** The request named only the node.

**Fix.** Each process has a random id. The command asks for it, and the node confirms only a request that has it. The command of an earlier release sends none, and works as before.

**Test.** `CommandLineIT.confirmDiskEndsTheWaitForADeadNode` repeats a request after a restart. It failed when the node accepted any id.

**Cost.** A second request. The command fails if the node restarts between the two.
