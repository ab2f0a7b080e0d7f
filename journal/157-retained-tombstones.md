# 157: Retained tombstones, and hidden objects

**Problem.** On OpenStack Swift, one container replica missed two deletes and came back after their tombstones were pruned. 2 of 10 listings showed the deleted files, with no alarm.
That is lag past the bound, but no real store promises one. A repeated import could re-add a deleted name in the same way.

## Options

| option | result |
| --- | --- |
| Keep the slot's tombstone for 6 hours | It hides a newer direct write and keeps `await-converged` waiting. |
| A third slot state, "empty above this date" | Every use of "the slot holds nothing", and the observation rule, would need a second case. A deleted directory's slots are purged, and a recreated one has a new id, so it protects neither. |
| One date per removed directory | For a directory that was deleted as empty no date works: the unlisted objects that must show can be older than the deleted ones that must not. |
| One row per batch of deletes, with hashed names | It is nearly free to write. A lookup would read every batch of its prefix, which is quadratic in a mass delete. |
| **One row per deleted object, by key** (chosen) | It is written in the transaction that verifies the delete. Slots and the observation rule are unchanged, and one filter under `StoreView` serves lookups, listings, adoption and imports. |

It costs each deleted file one more row write, one more delete 6 hours later, and about 8 scanned rows. A store page costs a timestamp and two index reads.
Authoritative directories keep them too, since a repeated import reads the store there.

**Common prefixes have no date.** A removed directory gets a row of its own, in one partition with its ancestors' rows. A prefix at or under such a row is listed until an object passes the filter.
Writing a row for every ancestor of every deleted object was rejected: each live parent would be probed in every listing.

**Expiry.** The work queues scan all their rows every L/8, which is too much for 40 million. A sweep every 30 L needs no queue and no second row.

**Removed.** After a lag violation, a node used to send and verify every delete twice for an hour. Retention covers that case without the second DELETE, each of which could hit a direct write.

## Hidden objects

`status` must count a hidden object once any LIST has shown it. A count in each node's memory would be lost at a restart, and `import`, which runs on all nodes, could not print it.
So each has a row, which the leader of partition 0 checks again every L/2. The reconciler's own LISTs pass their other keys to a bounded set. Nearly all are its own objects, and one ownership lookup drops them.

`fsck` skipped directories that only the store has. It now lists 2,000 pages of them. With no limit, `fsck /` on 2 billion objects would take 2 million requests.
