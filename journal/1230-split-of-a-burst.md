# 1230: The split of a directory in a burst

**Problem.** At 50,000 creates a second, a new directory's first split stalled its writers for 0.5 s, and 13,000 arrivals were dropped ([1132](1132-first-listing-of-a-large-tree.md)).

**Causes, by reading.** The split was requested by the batch that passed 2,048 slots, and then read the slot count before it locked, while full batches went on. Its moves took one sequential prepare for each 1,024 slots.
Each create that met the lock took a place in one batch to be refused, and in another to learn the new layout.

| change | removes |
| --- | --- |
| 1,024 creates within 100 ms request the split when they arrive, before they are applied. | Most of the moved slots. |
| The leader passes its own slot count. | A timestamp, and a read behind a full batch. |
| An operation waits outside the queue from the request of the split until its resolution is applied. | A batch of refusals before each step. |
| It is then refused from the applied header and result log, without a batch. | One batch and timestamp for each 800 waiting calls. |

The last is a safety rule, `operation-behind-split`: the refusal must still prove that the old shard has no result.

| option | verdict |
| --- | --- |
| A burst of 256 creates | Rejected. Directories of 1,000 files that are filled quickly would split, and their calls cost 40 to 75% more for good ([142](142-split-policy.md)). |
| Copy the slots first, and lock only for the rest | No gain: at this rate the rest is as large as the first part. |
| Leave the existing slots in shard 0 | Every node would need their name hashes, in the layout and in the disk format. |
| A committer creates its directory split | Not built. It does not know its file count, and its tasks move their files there by batches, which split it first when they are large. |

## Result

`bench large-directory --full --workloads creates --create-rate 50000,50001,50002 --warm-up 7s --duration 3s` on 32 vCPUs, three alternating runs. Each rate fills a new directory, and so does the warm-up. The changes were not timed apart.

| | 8098f4f6 | 185ad924 |
| --- | --- | --- |
| slowest create in the first directory, ms | 729, 571, 693 | 485, 553, 659 |
| its dropped arrivals, of 150,000 | 18,802, 17,443, 16,403 | 10,768, 10,830, 14,894 |
| the second directory, ms | 369, 329, 463 | 244, 212, 230 |
| its dropped arrivals | 5,772, 6,221, 5,218 | 1,800, 1,707, 1,675 |
| the third directory, ms | 360, 298, 181 | 206, 412, 194 |
| its dropped arrivals | 4,326, 3,370, 312 | 714, 5,179, 247 |
| the split until its commit, first / second / third directory, ms | | 87–142 / 53–64 / 45–104 |

**The target of 100 ms without a drop is missed.** The longest pause of the collector was 32 ms.

**Wrong guess.** That the moved slots were most of the stall. The first directory's header had no slot yet when its split was requested, in all three runs, and its slowest create still took four to six times as long as the split.
The same work gets faster with each directory, so the rest is probably the recompilation of the create path, whose branches for an unsplit and a splitting directory the warm-up takes only once. Each of the 5,000 writers also resolves the directory in its first 100 ms.
Neither was profiled, because four cores cannot offer this rate. A directory that is split before its first create would show their share.
