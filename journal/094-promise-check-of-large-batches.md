# The promise check of large batches, windows and empty parents

The commits after 590f4b7 were compared with G1 to G8 and docs/using/gateway.md. All runs were on 8 shared cores, at load averages of up to 44.

| change | promises at risk | checked by | result |
| --- | --- | --- | --- |
| Reservations and joined copies | G1, G4, G5 | A new scenario of conflicting batches | A false error during an upgrade |
| Windows of a merged directory | G2, G6 | Listings that start at a key | No defect found |
| Removal of empty parents | G1 | The same SDK calls on the store and the gateway | Lost directories |
| The skipped history scan | G1, G6 | The existing lookups | No defect found |
| Batched peer requests | G1, G5 | `--peer-delay 2ms`; a heap histogram showed a `SendBatcher` for each link | No defect found |

## Lost directories

`PUT dir/` and then `DELETE dir/_SUCCESS` removed `dir/`, and so did a rename that answered `NoSuchKey`. A rename whose source vanished also
removed an empty destination directory that it had not created. `S3EndpointsIT` and `EmptyParentsTest` failed on the old code.

| option | verdict |
| --- | --- |
| Flag the directories that were created explicitly | Existing ones have no flag. A flat listing omits markers, so `rm --recursive` would leave them. |
| Require that the directory ever had an entry | It still loses one that Hadoop has emptied. |
| **Require a tombstone of that name, or a write of it in the last 55 s** | Chosen, as a condition of the parent's delete. The history has the prune, which entry 155 overlooked. |

Only the last was built. A later retry leaves an empty prefix, which `DELETE dir/` removes. Deleting a directory's last real object still removes its marker.

## The rolling upgrade

A leader at 590f4b7 answers a reservation with `INVALID_ARGUMENT: PartitionRequest has no body`, which became the result of a valid batch
(`batchCommitsWithLeadersThatPredateReservations`). No guarantee depends on a lease, so the batch now proceeds without it.

## "Client service is uninitialized"

SOFAJRaft's `electSelf` releases its lock and afterwards checks only the term, so an election that a leadership transfer started can continue after
the node's shutdown. It throws before it sends a vote request. With a sleep of 300 ms patched into that interval, four staggered stops of a cluster logged
the error 20 times. A stopped replica now refuses the request instead, and four more stops logged none. No test in the build covers this.

## Runs

| `verify faults` | seed | faults | checked operations | large batches applied, rejected, unknown | violations |
| --- | --- | --- | --- | --- | --- |
| 3 nodes, before the fixes | 6427046617501454209 | 29 | 140,446 | 109, 123, 9 | 0 |
| 3 nodes restarted in turn from 590f4b7 to 360f4a9 and back, with no added delay | | 7 | 119,555 | 210, 271, 1 | 0 |
| 3 nodes, four workers patched to run only batches, split threshold 500 | 176090586152368016 | 39 | 69,366 | 886, 876, 49 | 0 |
| 5 nodes, c1e6a90 | 1071103040419536575 | 49 | 173,590 | 176, 157, 15 | 0 |

An earlier upgrade run, without the fix, was starved of CPU and sent no large batch. Simulation seeds 940000 to 941499 passed at c1e6a90.

| planted defect | result |
| --- | --- |
| A window that starts at a key ignores tombstones. | `NOT_LINEARIZABLE` within 4 faults |
| A large batch does not log its result. | `NOT_LINEARIZABLE` within 14 faults |
