# A refused rename adopted its destination

**Found by** an independent tester (a model), from reading, and then reproduced in the simulated cluster.

**Symptom.** A rename whose source had just been deleted was refused, but gave the producer's file at its destination an entry. Listings then no longer followed that producer's overwrites and deletes by themselves.

**Cause.** The first attempt planned at the node's latest timestamp, at which the source still existed. The adoption has its own transaction, which does not check the other operands.

**Fix.** A mutation with several operands takes a new timestamp first if one of their parents came from the store. A call that loses a race to a concurrent one can still adopt.

**Test.** `StaleStateTest.refusedRenameOfADeletedFileAdoptsNoDestination` failed without the fix.

**Cost.** One timestamp round for such a rename or batch, which includes those of top-level paths. It was not timed.
