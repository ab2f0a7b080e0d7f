# 1105: A cached rename source lost its condition

**Symptom.** Seed 46095 failed at e0eb71e7 with a read of `/c/a` at 68.4 s. That read was right: the checker names the last reader of a file that a speculative order removes.
A print of every backtrack showed the real violation at 42.76 s. A client deleted `/a/a`, and its next call, a batch that deletes `/a/a` and renames `/c/a` to it, succeeded instead of failing with `NOT_FOUND`.

**Cause.** A first attempt plans at a timestamp that may be stale, and relies on the commit's conditions. A slot has one condition, and a later one replaced an earlier one.
A destination is assumed to have no entry, and the read of the other names used to follow that assumption, so its version condition prevailed.
Since 47506cb0 ([1121](1121-placement-and-two-phase-commits.md)), a source from the path cache was accepted in operand order. A later destination of the same name then replaced its version condition by "no entry", which holds exactly if the cached directory is gone.

**Effect.** A batch that swaps a directory, just after its delete through another node, renamed the deleted directory back into the namespace, with its files. After a rename through another node, such a batch deleted a directory that was no longer at that path. No release has the bug.

| change | reason |
| --- | --- |
| `MutationInputs` chooses one condition for each name: absence only if no operand needs its entry. | The order of the operands no longer matters. |
| `Transaction.requireNoEntry` throws if the slot has a stronger condition. | Another such replacement fails the call and changes nothing. Its other callers use slots that have no condition. |

`StalePlanTest` scripts both batches on each node. All six cases failed before the change.

**Wrong guess:** the read caches of entries 1100 to 1104, because the message named a read. The simulation needs a batch that uses one name twice, on a node that cached that directory and has not yet seen its removal.
