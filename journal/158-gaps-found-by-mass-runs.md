# 158: Gaps that the promise check and mass simulation runs found

After the fixes of 155 to 157 every reproduced case passed, and so did a few hundred seeds with direct writers. Runs of 20,000 to 33,000
such seeds on 32 cores, and the independent check (240), still found the faults below. Each change shifts the schedule of every seed,
so each run found other ones: 12 in 20,000, then 5 in 21,000, 2, 3 and 0 in 33,333. Runs of 100,000 seeds of all kinds then had 1, 1 and 0 failures.

| fault | cause | fix |
| --- | --- | --- |
| Hidden objects of a deleted directory showed after its name was reused and freed. | The next use of a name replaces its slot, and with it the date that the tombstone covered. | The removal's own transaction writes a retained row. |
| A deleted file returned after its directory was deleted as empty. | The purge dropped the directory's tombstones. | The purge retains them. |
| That fix hid a live file of another directory, in 1 of 35,000 seeds. | The emptied directory had been renamed since the delete, so the key was never its own. | Only deletes since its last rename are retained. |
| A direct write with the bytes of a discarded copy was deleted. | The ETag matched. | HEAD must show the claim's stamp. |
| A key showed after the gateway had acknowledged its delete. | An adoption that had seen the object committed afterwards. | The delete rewrites the slot, which makes that adoption conflict. |
| A write was hidden 90 s after a delete of its key. | A delayed duplicate of the request took the store's time when it ran. | The client fetches the time first and sends it along. That costs the delete of a missing key a round trip. |
| A deleted direct write returned. | After a split, an older task pruned the tombstone 1 s after the delete, before the store listed the write. | The delay is a condition of the prune, no longer just the task's due time. |
| An overwrite never reached its key. | LIST did not show the old object yet, so nothing released it. | A create in a merged directory also sends HEAD. |
| A file was unreadable after its directory was renamed away and back. | Only a copy looked for a replaced source. | Such files get the import's two checks. |
| That fix made a file follow an object that had been deleted meanwhile. | The check ignored retained tombstones. | It filters the replacement. |
| A refused rename made a later direct overwrite unreadable. | Its first attempt assumed an absent destination, and adopted the source. | No assumption if any operand's directory came from the store. |
| An import listed a hidden object of a deleted directory, beside a later write. | The import added their subdirectory as a merged one, where the removal's row did not count yet. | The import retains the prefix first, as a prune does. |
| Later writes under an emptied directory stayed hidden. | A delete claim waited for ever on another version of the same second, and kept the directory's tombstone. | The claim ends, and both versions stay hidden. |
| A copy was rejected for a lost attribute, and its source kept a tombstone for 40 lag bounds (1 seed in 100,000). | The source had been rewritten with the same bytes after the rename. | A source that is less than a lag bound older than its copy is not compared. |
| A hidden object of a renamed directory showed after a restore. | Restored rows got one timestamp, so the removal no longer preceded the prune above it. | Restored removals are backdated. |
| Tags of an empty marker, and the attributes of an identical rewrite, did not follow a rename. | Both were judged by bytes alone. | Both are copied. |

## Retaining a directory's tombstone

| option | result |
| --- | --- |
| Write the row when the directory's hold ends. | Directories that a client created have no hold, yet can have hidden objects. |
| Raise the date of one row per key. | It needs a read in the client's transaction, and a claim that ended later lowered the date again. |
| **A row of its own, written blindly by the removal.** | Chosen. |

The first version applied that row at once. It passed every seed with direct writers, and was wrong: rows are not versioned, so a listing
at a snapshot before a rename lost the directory's entries. At least 10 of the first 330 seeds, `verify faults` and two integration tests showed it.
The mistake was to run only the seeds of the kind that was being fixed.

| way to keep the row from older snapshots | why it lost |
| --- | --- |
| Compare the row's timestamp with the snapshot. | The row has the time of planning, not of the commit. |
| Name the removed directory in the row. | A second directory of that name replaces the row. |
| A delay. | A paged listing can last for hours. |
| **The row counts only for imports, and once a prefix at or above it has been pruned.** | Chosen. Until then a slot hides the prefix, and no merged listing outlasts that prune. |

## What stays

- A client that creates a directory before the store lists a direct write under it makes the directory authoritative. The object is hidden, and reported, until an import.
  The alternative is to create merged directories under merged parents, which would put LIST and the lag bound under every new directory of an adopted bucket.
- A call whose attempt timed out may have adopted its operand, although it is then refused.
- The lag alarm rose in 96 of 20,000 seeds with direct writers, on a store that kept its bound. A direct delete or overwrite of ListGuard's own
  object contradicts a claim just as lag does, but the seeds were not traced, so other causes are possible.

## Tests that changed

| test | change | reason |
| --- | --- | --- |
| `throttledMassDelete...` | At most 1.6 requests a key, not 0.1. | Each key has its own DELETE (160). The throttle alone costs 1.43. |
| `tombstoneStaysWhileStoreListsForeignObjectUnderIt` | The object precedes a recursive delete. | A write after a file's delete is now listed. |
| the simulation's model | A marker that replaced ListGuard's own, and a write that neither LIST nor HEAD showed to a gateway delete, may stay in the bucket. | Both stay hidden, and nothing identified them for a DELETE. |
| the same | A write within W of a rename onto its directory may stay hidden, if it is reported (1 seed in 100,000). | The dates cannot tell whether a tombstone in that directory preceded the rename. Showing the object could revive a deleted file. |

## The cost of a gateway delete

The fixes made the delete of a store-only file two commits and a refused third for its parent. A caller that must delete 40 new keys within 3 s
managed 19 to 40 on a new cluster. The parent's refusal was planned twice, first optimistically. Planning it once, the caller managed 40 in three of three runs,
at 37 ms a delete; the cluster had served two other cases first, so a part of that gain is warmer code. Adopting and deleting in one transaction is the next step.
