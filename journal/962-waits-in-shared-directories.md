# Waiting once in shared directories

**Problem.** A removal in a shared directory must wait for the store's clock. It waited several times, for too long, and in an admission slot. pyarrow could not delete a file at the default clock margin, which `cluster start` replaces by 100 ms.

All figures are from one run each, with a 20 ms store and a 1 s clock margin. The nodes, the store and the client shared 4 cores of a machine with a load average of about 80, and the JIT compilers took much of them.

| change | before | after |
| --- | --- | --- |
| The delay is in milliseconds instead of whole seconds. | delete of a file: 4,343 ms; rename: 3,398 ms | 2,997 and 2,998 ms |
| That, and no wait for the commit ([960](960-new-directories-do-not-wait.md)). | overwrite of 10 files: 6,773 ms | 3,000 ms |
| A large delete sends no early DELETE ([reverted](#large-deletes)). | overwrite of 100,000: 16,063 ms, 21.8 s of CPU, 11,714 store requests | 2,880 ms, 2.5 s, 20 |
| A gateway request waits once, through a deferring view of the client. | DeleteObjects of 1,000 partitions: 63 s in an earlier run on other cores | 31 s; 26 s with 606 per-key errors on cold JVMs |
| The SDK for C++ gets a body before the wait. | pyarrow's `delete_file` and `move` failed in that earlier run | each succeeds in 2.7 to 3.1 s (4.7 s as the cluster's first call) |

The rename of 100,000 objects still takes 6 s, in which it makes fallback copies.

## Large deletes

Early DELETEs protect a producer's rewrite only for the keys that they reach. Of 100,000 they reached 2,000 to 5,000, and the call then waited for its timeout, a hedge's, and the clock.

| option | result |
| --- | --- |
| Sign all early DELETEs only until the call's cutoff. | One wait for every size, but a small delete on a throttled store would lose its protection. Not built. |
| Each attempt counts the objects after the commit. | Unsafe. A hedge that counts more returns at once, while the first attempt still deletes. |
| Count before the commit, and log the answer. | Built, then reverted. It costs one flat LIST for a small directory. Above 5,000 objects, the first keys lose the protection that the others never had. |
| **Send early DELETEs until the reply's timeout, at every size.** | Kept, as at 591756b7. |

The count lost because it traded a guarantee for speed: a delete of over 5,000 objects protected no key from K1, where 591756b7 protected the first 2,000 to 5,000. An independent reader (a model) found that.
Its gain was also unreliable, since a count that took over 1 s said "small".
So a large overwrite in a shared directory is slow again. That of 100,000 files took 16 s before the count, and was not timed again. [`adopt`](961-directory-modes.md) is the way to avoid that wait.
The code is `experiments/large-deletes/count-before-commit.patch`, with the base commit 7633c155. `OneWaitTest.largeDeleteSendsDeletesBeforeItsReply` replaces its test.

## pyarrow

I expected milliseconds to be enough, since the wait is then 2 to 3 s. But a caller's next delete starts just after a second of the store's clock, so a sequence always gets the whole 3 s, which is that SDK's limit.
It counts only the bytes of a body, and a 204 has none. So it alone gets a 200, with the last byte after the wait.

## Concurrent deletes

The early deletes now run after admission, and a node combines those of one directory every 250 ms. The two were measured together, with open-loop deletes in 6 directories at 10 s of lag.

| deletes/s | p50, before and after | failed | p99 of other clients' creates |
| --- | --- | --- | --- |
| 50 | 5.9 s, 3.1 s | 0, 0 | 1,004 ms, 213 ms |
| 100 | 6.9 s, 3.1 s | 0, 0 | 4,391 ms, 223 ms |
| 250 | 11.1 s, 5.8 s | 34%, 0 | 7% failed, 1,810 ms |
| 500 | over half failed, 12.0 s | 75%, 10% | 17% failed, 6,226 ms |

Store requests did not fall: about 10 for each delete. A LIST and a HEAD find the file, a HEAD reads its length, and its fallback copy takes three more.
Batching exposed an older race: a split between a delete and its early DELETE hid the release row. The deleter now also looks in the first shard.

## What is still slow in an adopted tree

- **A stream of deletes that is a directory's first use.** Each delete gives its file an entry, which aborts the import's batch of 4,000 names, so the directory stays merged while the stream lasts.
  Repeating that import at every scan failed 69% of 250 deletes a second, on cold JVMs. It is now dropped until a later use, and none failed, with a p50 of 1.1 s on warmer ones. 13% failed at 500.
  The fix is an import that skips a name which has got a slot, instead of aborting. Until then, list a directory before emptying it.
- **DeleteObjects of 1,000 unused partitions** took 13 to 19 s, at about 50 ms of CPU for each key in all processes. Each key starts an import of the directory that it is about to delete. I did not profile it.
- **A renamed object takes 4.9 store requests** until convergence (10,000 objects; 11.5 in a shared directory in an earlier run). Beside the COPY and the DELETE, it takes a HEAD and a read of the tags, because the copy must carry the claim's stamp with the source's attributes.

## Lost direct writes

The same 450 seeds with direct writers lost 13 writes in the stated window at 591756b7. Now they lose 8, and 1 more that an adoption had ruled out, in 6,915 writes and 234 changes of mode. The schedules differ, so that shows no gain, only no large loss.
