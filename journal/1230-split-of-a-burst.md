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
