# One release row for the deletes of a batch

**Problem.** With slots and natural keys in blocks, the ledger (`experiments/reconciler-cost/run.sh`) had 5.16 row writes per file. Three tables were 4.5 of them:
staging ownership 2.0, logged results 1.5, and the releases of single deletes 1.0.

**Decision.** Since [940](940-leaders-plan-single-file-operations.md) the leader has the replaced entries of all deletes in its batch. It merges their releases into one row per parent prefix, in the format that a
directory's purge already writes. So no reader changed, and nothing is migrated. The release stays in the log entry of its delete.

| per file | before | after |
| --- | --- | --- |
| writes of natural releases | 1.004 | 0.106 |
| all row writes | 5.16 | 4.26 |
| log bytes | 839 | 723 |

The gain follows the number of a directory's deletes in one batch, about ten here, and is nothing on a quiet node. A directory from the store keeps a row per file, because a delete there may look its release up by key.
A rejected operation must release nothing: without that (rule `merged-release-accepted`), `LeaderPlanningTest` fails.

**Not built.** Staging ownership still takes two row writes per file. Deriving it from the slot needs a staging key with a 128-bit hash of the name,
and a row whenever a staged entry leaves its slot. `LeaderPlanner.createFile` is where the row would be left out.
