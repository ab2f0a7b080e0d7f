# Direct writers in the simulation

## Problem

100,000 seeds passed while a gateway delete could destroy a producer's objects. The simulation wrote directly only before its load or at keys that stayed hidden,
had no gateway, and checked no object that the namespace did not name.

## Options

| option | result |
| --- | --- |
| Add direct writes to the linearizability check as calls that last a lag bound. | Not built. A lagging store shows a key, omits it and shows it again, which no order explains, and a hidden write is no call at all. |
| Take what each call covered from the index's rows. | Not built. The check would repeat the product's mistakes and change with every row format. |
| Let concurrent calls add possible keys to a version. | Not built. With some twenty paths, a few renames of unknown order make every key possible, and any delete then excuses any loss. |
| **Order the mutations of each top-level name, and derive each version's possible keys from the calls and the times of the writes.** | Chosen. Races between clients stay with the other seeds. Here a call races with direct writers, the reconciler and faults. |

Every version has its own bytes or attributes, so the store's history shows when its last copy leaves. Runs are short, because each uncertain call widens what the model allows.
Direct writes use a second, synchronous endpoint of the simulated store, so their times are exact.

Seeds are now of three kinds in turn. CI runs 450 instead of 300, which keeps 150 of each earlier kind. A seed with direct writers schedules about 125,000 tasks, a random one 130,000 and a race 73,000.

## Before the fixes

At 3902017, 175 of 300 seeds with direct writers failed. By the first violation of each:

| violation | seeds |
| --- | --- |
| The content of a marker was destroyed. | 29 |
| An empty file, mostly a rewritten `_SUCCESS`, was destroyed. | 40 |
| Another object that no call had named was destroyed at its own key, such as one in a directory that a gateway had deleted as empty. | 14 |
| A later write showed under a renamed directory's new name. | 13 |
| A version showed after its delete. | 2 |
| A file was unreadable after a direct overwrite. | 2 |
| The gateway showed a file without its attributes, or with older bytes. | 66 |
| Others. | 9 |

## What it found in the first fixes

| finding | cause |
| --- | --- |
| A rewrite with the same bytes lost its attributes in a rename. | The copy took them from the entry. |
| A renamed file kept the old bytes. | With a short copy delay, the copy read the lagging source, which still had the expected ETag. |
| A copy destroyed a write that was 36 s old, at a lag bound of 4 s. | Nothing bounded the time from the LIST to the claim. The stated exception also omitted the request window. |
| A write after a rename moved with a second rename. | The file took the date of the last rename on its path. |
| A version returned after a gateway delete. | Under a tombstone the delete recorded nothing. |
| A recursive delete covered a write made 22 s later. | A restarted node's only reading of the store's clock had a delayed reply. |
| A rename and a delete left the overwriting version in the bucket. | The release named only the entry's ETag. |
| A version that a delete had kept hidden returned. | Its tombstone left with the renamed parent. |
| A refused call made a later direct overwrite unreadable. | It had adopted the file. |
| A renamed file stayed unreadable if its new key was occupied, or if it was renamed back. | Only a failed copy to an absent key looked for a replaced source. |
| The backlog never emptied and named no problem. | An import adopted the marker that blocked another marker's copy. |

The model was wrong too. It took a version that follows a delete for one that the delete cannot remove, although a rename just before had covered it.
It required a problem under a hidden object's own path, while the renamed file that claims the object is reported under its new one.
And it required an import to add an object that the tombstone of a renamed directory hides. Such an object is intact and reported, and the guarantee now says so.

## Changed expectations

| script or monitor | change | reason |
| --- | --- | --- |
| `LATE_HOLD_SCAN` | The write under the deleted directory is a put between the hold's scan and the prune. `AdoptionMonitor` is gone. | It now shows in the merged root without an import. |
| `PruningMonitor` | A prune does not wait for the delete of a foreign object. | No removal covers it. It must still stay hidden and intact. |
| `LATE_SWITCH` | It delays the commit, from a deposed leader. | It waited for a listing of uploads, which a single copy no longer causes. |

## Rule removals

Each row counts the seeds of one kind up to the first failure: `remove_rules.py --step 3 --first-seed 2`, or 1 for the races.

| rule | seeds |
| --- | --- |
| `empty-delete-spares` | 11 |
| `marker-not-empty`, `marker-copy` | 4, 7 |
| `delete-dated` | 34 |
| `delete-unlisted`, `delete-earlier-version` | 26, 10 |
| `rename-follows-overwrite` | 36 |
| `listing-cutoff` | 10 |
| `delete-if-match`, `copy-if-absent` | 44, 42 |
| `copy-attributes` | 4 |
| `retained-tombstone`, `retained-alarm` | 37 races each |

These counts precede `DirectWriterRaces`. The random load had missed five more removals in 160 to 250 seeds, so each got a script.
`rename-spares-overwrite`, `claim-fresh-listing` and `precise-clock` fail in the first seed of theirs, and `delete-without-body` in the second.
The first script for the clock delayed the reply of a reading, which does not move the estimate's upper bound. A delayed request does.

`rename-settles` is a miss: 40 seeds of its script pass without the rule. In the one that was traced, the stale copy happens, but the later random load overwrites the file before the final check.
Before that rule existed, the random load showed the fault in 3 of 1,700 seeds.
