# 156: Dating deletes and renames by the store's clock

**Problem.** Five faults had one cause: ListGuard could not tell whether an object was written before or after a call.

| fault | reproduction at c5a2355 |
| --- | --- |
| A non-recursive delete of an "empty" directory imported it a lag bound later and deleted what it found. | 5 of 5 runs lost a sibling tree |
| A direct writer's new `_SUCCESS` had the deleted one's ETag, and was deleted. | by reading, then `DirectWriterTest` |
| Late writes under a renamed directory's old prefix showed under its new name, and vanished at its import. | every run |
| A file that was renamed just after a direct overwrite kept the old ETag, and could never be read. | every run |
| The gateway acknowledged the delete of a key that this one LIST omitted. | 17 of 40 keys stayed |

**Decision.** Each delete and rename records two store dates, `earliest` and `latest`. What is dated below the first preceded the call, and what is above the second followed it.

## Where the date comes from

| option | why not, or result |
| --- | --- |
| The reconciler reads the clock when it first sees the work (before) | Listings in between have no cutoff, and the cutoff was up to 3 s late. |
| The mutation reads the clock | One more store request in every delete, and imported directories would stop working during a store outage. |
| Timestamps of the index | They follow the sequencer's monotonic clock, which skips at most 5 s per failover, so they drift without bound. |
| **An estimate from earlier readings** (chosen) | No request in the call. A reading is whole seconds, so one leaves 1 s of doubt. Readings 0.618 s out of phase narrow that to about 0.1 s (computed). |

## The second of the call

Dates are whole seconds, so `put; rm` and `rm; put` within one second look the same if the delete's own LIST and HEAD are stale.

- **Wait for the next second before replying.** It is exact, but adds 1 to 3 s to every delete in a merged directory. A job that overwrites 1,000 partitions would take 17 to 50 minutes. Not built.
- **Delete the doubtful version.** That loses the output of a script that deletes a file through ListGuard and writes it directly.
- **Show it.** That brings a deleted name back.
- **Keep it, hidden and reported** (chosen for files). It breaks neither promise, and needs an operator.
- A recursive delete and a rename take the doubtful objects. The caller asked for everything, and anyone who writes a fixture directly and deletes it at once would otherwise get a problem report.

## A directory that only looked empty

- **Never let the gateway remove a merged parent.** S3 clients then see empty prefixes for ever, and `rmdir` and a rename onto an empty directory stay unsafe.
- **Bring the directory back if its import finds files.** Its parents may be deleted or replaced by then.
- **Skip the import.** This was the first design. It fails for `mv a b; rmdir b`, where the rename's own hold imports the unlisted objects into the deleted directory.
- **Import as before, and let the purge give the objects back** (chosen). It deletes their ownership rows. The pruner then finds objects that the tombstone did not cover, and prunes it.

One more case came from working through that last step: `put d/f` over an unlisted object, `rm d/f`, `rmdir d`. The purge drops the tombstone of `f`, and the overwritten object would show.
So the hold first turns the directory's tombstones into retained ones (entry 157). It must wait for holds below it, or the tombstone of a renamed subdirectory would hide that directory's files from its own import.

## Smaller findings

- A refused mutation adopted the file that it met, which then no longer followed its producer. Files are now adopted only after the plan succeeds.
- A delete asks HEAD if LIST shows nothing. HEAD can hold a cached 404, so the gateway's delete then also hides every earlier version by key. It deletes none, since it has identified none.
- A marker with content or user metadata is copied on a rename. Two swapped directories block each other's markers, so a blocked one moves through a staging key, as a file does.
  The first version reported "key in use" as a problem while the other marker was merely waiting for its delete.

## What the extended simulation then found

Its first 500 seeds with direct writers (entry 200) and the next 2,200 showed these faults in the first version of this design:

| fault | fix |
| --- | --- |
| With a short copy delay, the copy read the lagging old version of an overwritten source, which still matched `If-Match`. | A copy from a natural key waits a lag bound after the rename's date, whatever the setting. |
| The deadline was chosen after the wait for permits, so a DELETE could follow its LIST by any time. One came 39 s later at 4 s of lag. | A claim needs an observation from within the request window. |
| A directory kept only its last rename's date, so a second rename took in a direct write that followed the first. | It keeps eight, and a file takes the first after its object's date. |
| A gateway delete under a tombstone answered 204, and the direct write that the tombstone hid was listed later. | It always retains a tombstone. After `mv a b`, one for `a/f` would have hidden `b/f`, so it does not apply in a renamed directory. |
| A restarted node's only reading had taken 22 s, so its recursive delete covered an object written 22 s later. Keeping the last 16 readings also let slow ones displace good ones. | One range is narrowed by each reading. A node takes mutations only while it is at most 1.5 s wide. |
| A file that was overwritten directly, renamed and then deleted left the newer version behind. | The release covers every version up to the rename's date. |
| A version that a delete had kept as concurrent was hidden only by its slot, which a rename and a `mkdir` removed. | Its claim leaves a retained tombstone. |
| A blocked destination kept a renamed file from following its replaced source. | It follows in that case too. |
| A direct rewrite of ListGuard's own copy with other metadata was deleted after a rename, whose copy had the entry's attributes. | Only that copy's own date is released. |

Two findings changed the contract instead. An object that was not in the namespace when its directory was renamed stays hidden at the old key, and is reported:
showing it would bring back a renamed-away directory, and the same date is what hides an object that a lagging import missed. And a rewrite with the same bytes in the same second
cannot be told from the original without a HEAD for every delete.

## What remains

On a store without conditions, a direct write in the lag bound before the reconciler's DELETE or copy of the same key is lost. No request can show it.
Deleting at once would shorten that window, but open readers need the grace period.
