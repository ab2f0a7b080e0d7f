# Placement of small directories, and the cost of their commits

**Question.** [Entry 1020](1020-life-of-a-small-directory.md) named one redesign that it did not build: a small directory lives in its parent's partition. Is that where the cost is?

## Placement

`experiments/parent-placement` (base e2313899) gives the upper bound: everything under a table is in that table's partition, and nothing ever spreads. One run each of the [ledger](1120-subtree-rows.md#counts), which has four tables.

| per directory, A / B | by hash | with the parent |
| --- | --- | --- |
| row writes | 36.7 / 12.6 | 38.1 / 11.8 |
| peer requests | 17.1 / 2.6 | 14.9 / 1.8 |
| log entries | 9.9 / 1.0 | 7.9 / 0.6 |

**Not adopted.** A mkdir and a create already write to one partition. A rename must pass through the sequencer wherever its slots are, and ownership rows are placed by key. So the rows stay.
The fewer messages come from using 4 of 18 partitions, which is what a job of 2,000 tasks or a table of 2,000 partitions must not do: a shard never moves, so their files would stay on one leader for good. [Sharing rows](1120-subtree-rows.md) removed more, at any placement.

## Commits

| change | evidence | result |
| --- | --- | --- |
| A client's group waits longer, up to 100 ms, as more commits are in flight. | With a fixed 10 ms, a node whose commits take seconds sends 100 small ones a second. A test sends under 20. | Kept. Not timed by itself. |
| A reader uses an outcome that the partition has already received. | The listing after a rename meets its lock. | Kept. Requests for an outcome per task were 0.28 at 700 tasks a second, and 0.06 with it at 2,000. The rates differ, so that is no clean gain. |
| A rename takes its source from the path cache. | The commit checks the version anyway. | Kept. It saves one sequential read of a hot shard. |
| Dropped shards are removed 256 at a time. | At 2,000 tasks a second, a step of the horizon would remove 6,700 in one log entry, in all partitions at once. Computed; no short run reaches the horizon. | Kept. |
| A partition starts a batch for a two-phase commit at most every 8 ms. | Raft's threads took a quarter of the profile at 700 tasks a second. | `experiments/spaced-batches`, base e2313899. |

| three alternating runs at 2,000 tasks a second, 4 s lag, 15 s after 50 | without the spacing | with it |
| --- | --- | --- |
| index cores | 18.8, 19.2, 18.8 | 19.0, 19.2, 16.6 |
| log entries a second | 1,604, 1,860, 1,797 | 1,626, 1,657, 1,355 |
| p99 of a rename, ms | 185, 111, 90 | 145, 114, 96 |

**Wrong guess.** That log entries would grow with the rate, to about 5,000 a second. There were fewer than at 700 tasks a second, because slower commits form larger groups.

A purge could also leave a small directory's entries to the horizon, which saves one history row. The checks of convergence require that those blocks are gone, so that was not done.
