# Directory modes, `adopt` and `release`

**Problem.** Return delays, fallback copies, early deletes and imports of earlier writes exist only for direct writers. Four predicates decided them, each differently.
`reconciler.exclusive-paths` turned off three, needed a restart, and left the 3 s wait. An import left the wait of renames. So no user could make an existing table as fast as a new one.

## Where the mode is stored

| option | result |
| --- | --- |
| In the directory's entry, inherited along the path. Renames and backups keep it for free. | Designed first, not built. Spark's overwrite deletes the table's directory, and the mode with it. The root has no entry. `release /a` cannot find an adoption at `/a/b` without a scan, so entries needed timestamps and a flag on every ancestor. A shared directory that is renamed into an adopted tree would inherit its cutoff, and lose its newer objects. |
| **One cached row, keyed by path,** as for protections. | Chosen. Exclusivity is a fact about a range of keys, so the cutoff applies to an object by its key, and the import of a renamed directory needs no further state. A rename at or above a rule copies it, which is rare. |

A copied rule leaves with its directory. Otherwise a nightly rename to a new name would fill the row, and a deleted path would hide a later producer.

## One write instead of two phases

An adoption is safe only once the store shows the earlier direct writes. A second write after the lag bound would need a task, and a client that waits for it. The rule has a start date instead, and each node compares that with its estimate of the store's clock, which errs toward shared.
The client sleeps until then, plus 2 s for the nodes' estimates: 98 s at 90 s of lag, for any size.

## Hiding a direct write before the first use

Without a date, a write into a directory that nobody had used would be imported with the rest. So the store's answers are filtered by the rule's cutoff.

- **Not the cutoff of a rename.** That one also means "this directory has left its prefix", and turns off the tombstones of removals at the path. Reusing it would have let deleted objects back in.
- **Common prefixes have no date,** so each costs one LIST, which the node remembers. The first listing of an adopted table of 10,000 partitions therefore sends 10,000 more LISTs than a shared one. Skipping them would show an empty directory for a hidden write. A flat listing would make both cheap.
- **Owned objects pass.** Otherwise the search under a client's directory, whose objects are all newer than the cutoff, would read the whole subtree.
- **A restore renews the cutoffs.** It leaves the files that followed the backup to their merged directories, where the old cutoff hid them.
- **`fsck` missed a hidden prefix** at first. Its own lookup imported the directory between its two checks, and the finding then had another spelling.

The import is requested by the LIST itself, in `StoreView`. So authoritative directories pay nothing, and lookups, mutations and recursive listings all count as uses. The old hook ran after every listing.

## Results

Median of three, or one run for 100,000 objects. One caller, 20 ms store, 90 s lag, 1 s clock margin, and three nodes, the store and the client on 4 cores. The adopted table had not been used before, so some calls include their directory's first LIST.

| ms | merged, before | adopted |
| --- | --- | --- |
| mkdir | 4,068 | 16 |
| commit | 4,082 | 20 |
| delete a file | 4,343 | 16 |
| rename a file | 3,398 | 139 |
| rename a directory of 10 | 3,521 | 22 |
| overwrite 10 files | 6,773 | 51 |
| overwrite 100,000 | 16,063 | 104 |
| rename 100,000 | 6,033 | 107 |

## The checker

At first a third of the existing seeds with direct writers adopted directories, often the root. An independent reader (a model) found that this had weakened them.
The model ignored releases and applied refused adoptions, so three checks stayed off for the rest of such a run: that an earlier write is listed, that a removal waits for its cutoff, and that its early requests precede its reply.

- **Modes have additional seeds,** from 3,000,000,000 on. CI again runs 150 seeds with direct writers and no adoption, and 100 without faults, as at 591756b7. It adds 50 with modes, with and without faults.
- **A refused adoption changes nothing** in the model.
- **An applied release ends an adoption,** unless it overlaps a call. The path then counts as imported, because any use may have imported it, until it is deleted or renamed.

| seeds with direct writers, with this checker and that of [entry 960](960-new-directories-do-not-wait.md) | count | failed |
| --- | --- | --- |
| from 2 | 1,500 | none |
| from 2, without faults | 2,000 | 1703, which reports a loss of the stated window [twice](702-loss-reported-twice.md) |
| from 3,000,000,002 | 4,000 | 3000002879 |
| from 3,000,000,002, without faults | 900 | none |

**Seed 3000002879 found a product fault** that the first model had hidden. `ModeEditor.changeMode` committed an adoption, and its following read of the table failed with `UNAVAILABLE` while all nodes were cut off.
The client reported "not applied", against G5, and later direct writes were hidden. That read's failure is now reported as `OUTCOME_UNKNOWN`, and `SimulationTest` pins the seed.

## Limits

- `release` cannot make an imported directory merged again, because a shard's header records its import for good. A producer that returns there needs an `import` after its writes.
- A direct overwrite in a directory that has not been used hides the file, since the old version is gone and the new one is past the cutoff.
