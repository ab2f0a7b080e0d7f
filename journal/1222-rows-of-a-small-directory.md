# What keeps a directory of 8 files above 15 row writes

**Method.** The ledger of [entry 1120](1120-subtree-rows.md#counts), one deterministic run each. A is a directory of 8 files, and its files' rows are included.

| step | rows of A | log entries | peer requests |
| --- | --- | --- | --- |
| 8098f4f6 | 36.7 | 9.9 | 17.1 |
| [deferred prepares under load](1220-renames-without-appends.md) | 34.7 | 8.8 | 16.4 |
| a purge leaves the slots to the horizon | 33.5 | 8.7 | 16.4 |

The mean directory of `bench directories` went from 12.6 to 12.0 rows, and from 1.0 to 1.2 log entries. The simulated nodes never report many callers, so they lack the 30 ms that keeps groups large.

Deferred prepares save about as many `PREPARED` rows as they add to the sequencer. Headers and history records fall by 0.8 each, probably because other directories' renames no longer cut a directory's creates into more batches.

A purge used to clear each slot of a small directory, which took a lock and a history record, only to avoid a range delete later. The horizon now deletes up to 16 blocks one by one, so small and large directories end in the same way.
[Entry 1121](1121-placement-and-two-phase-commits.md) said that the checks of convergence forbid this. That was wrong: they already exclude dropped shards, and no check changed.

## What remains

| rows | now | estimated with the next design | that design |
| --- | --- | --- | --- |
| headers | 5.0 | 4.7 | One for each of two batches of creates, the switch, the drop and its deletion. |
| blocks | 3.6 | 0.3 | The entries of a small shard in its header. It needs a new data format, and makes the headers that backups and tree caches read five times larger. |
| history, results, dirty and dropped shards | 3.5 | 3.3 | |
| two-phase commits | 6.8 | 4 | Larger groups, at the price of latency. |
| slot tasks | 5.2 | 3.2 | No shard task in a young directory, whose own task would walk it. It needs a deadline in the directory's entry, which a restore must clear. |
| parent link | 3.0 | 3.0 | Written by the mkdir, the rename and the purge. |
| log of renames | 2.0 | 0.7 | Packed like ownership rows, in a new data format. |
| ownership, retained tombstones, releases, claims | 4.2 | 4.2 | |
| total | 33.5 | about 23 | |

**15 is missed, and all of those together would miss it too.** So none was built. The rest needs fewer durable steps, such as a task directory that exists only in its client until its commit, which changes what other clients may list.
