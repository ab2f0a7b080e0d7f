# The import's progress, and why its rows stay in partition 0

**Progress was wrong.** `bench whole-bucket` with 8 million entries showed 72% done after 80 of 263 s. A table's share was divided equally among its 227 directories, and the 190 small ones, which are imported first, hold 5% of its files.
The share is now divided by keys, and a subdirectory that needs a task counts as 4,000. Tasks of 1,000 and of 100,000 files still count alike, which should even out over many tables.
A run with five tables then showed 54% after half of its time. The larger run was not repeated.

**Where the CPU goes.** Three nodes on three saturated cores, 30 s of that run:

| part | share |
| --- | --- |
| the compiler | 24% |
| the leaders' batches: check, pack, blocks | 11% |
| building, weighing and packing the transaction | 8% |
| garbage collection | 5% |
| reading and parsing the listings | 5% |
| applying and writing the log | 6% |
| the rest: messages, Raft, event loops and timers, none above 5% | 41% |

**A command that installs encoded blocks was not built.** It would remove most of the second and third rows and half of the fourth, about a fifth of this profile. It needs locks and conditions on runs of names
in the transaction layer. At about 50 µs an entry on warm nodes, 12 nodes of 8 cores have the CPU for 1 million a second without it.

**The likelier limit is latency,** which saturated cores cannot show. A node commits 8,000 entries at a time, so 83,000 a second need commits of under 96 ms. And 18 partitions give half of 12 nodes twice the tasks of the others.
The next step is a run on separate machines with `reconciler.max-import-entries` at 8,000 and at 32,000, and then a bound that follows the callers' delay.

**Cursors and prefix locks were not moved.** Their tasks already run on all nodes. A million entries a second are about 250 commits, and four fifths of those entries are in split directories, whose commits visit partition 0 anyway (computed).
Prefix locks are read by range for every copy, which one partition answers with one query. A migration step also cannot move rows between partitions.
