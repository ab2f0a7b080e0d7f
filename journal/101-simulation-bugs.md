# Bugs found while building the simulation

The first four have tests in `RegressionTest` that fail on the code before their fixes. They were suspected from reading the code; the
simulation found the first by itself, at the 55th seed. Seed numbers change with every commit that draws a random number.

## 1. A batch refused to replace an empty directory

`rename /empty /via; rename /full /via` with overwrite gave `DIRECTORY_NOT_EMPTY`. Emptiness was read only for what a
destination held before the batch. It is now also read for a source whose destination a later step replaces.

## 2. A later page listed another directory's file

`/old` exists in the store and is renamed to `/renamed`, which stays merged with the prefix `old/`. A paged listing takes its
timestamp. The import finishes, the hold ends, and a new `/old/new` is copied to `old/new`. The next page still finds `/renamed`
merged at its timestamp, lists `old/`, and returns `/renamed/new`, a file that never existed.

The observation rule requires that the directory is still merged after the store's answer. Lookups checked that, and listings did not.
Failing with `SNAPSHOT_EXPIRED` was the simpler fix, but an import would then break every long listing under it. An import adopts
every child, so the first writes up to the import give the exact answer, and the store's is now ignored.

## 3. An empty directory was reported as not empty

The same omission in `Overlay.isEmpty`, with a LIST that is delayed past the import.

## 4. A delete or rename got NOT_FOUND for a file that existed throughout

The observation rule of a mutation is a condition of its transaction, but a refusal is logged in a new transaction with no
conditions. A file that exists only in the store is overwritten while a delete's LIST is delayed. The LIST arrives after the old
object is deleted and before the new one is copied. A refusal that depends on the store now checks the slots again first.

The first regression test passed without the fix: a first attempt never logs a refusal. The test now ends that attempt with a split.

## 5. A staging object was never deleted

Four of the first 30,000 or so seeds (10472, 26329, 26840 and 30356) did not converge. After a split a file can have two tasks, and each moved
it out of a cycle to a staging key of its own. Both claims settled together and switched the entry in one transaction, where the second
write replaced the first. The first copy stayed owned, by no entry. A resolution now switches each name once. Its regression test is
the race `TWO_COPIES_OF_ONE_FILE`.

## 6. The checker could not decide seed 36916

After that fix, 50,000 seeds passed, and on seed 36916 the checker reached its limit of 5 million states at one recursive listing.
The listing was right. The history has about 100 concurrent mutations of one path, half of them unanswered, and the search
tried their subsets. It is saved for `ContendedHistoryTest`.

| search | result |
| --- | --- |
| A limit of 200 million states | No result after 80 s. |
| Only the earliest of equal calls is tried, puts that no query returned count as equal, and no mutation may remove a version that an unordered query returned | Passes that listing, and is stuck at the next after 200,000 states. |
| **Also skips a state that was visited with fewer unanswered mutations ordered** | A valid order after 10,716 states. |

Ordering the search by the index's commit log was rejected, because runs on real processes have no such log.
`GeneratedHistoryTest` compares the reductions with an exhaustive search.

## 7. One staging key could be committed to two paths

Found by reading. A key's ownership row is in the partition of its commit, so a second `commitStagedAsync` in another partition
succeeded, and the first file's copy then released the second file's bytes. The test is in `ReconcilerTest`.

| option | cost |
| --- | --- |
| Keep every ownership row in a partition derived from the key | Nearly every create becomes two-phase. |
| Count references before deleting | A read in every partition per file, and no delete until the lease ends. |
| **The keys of `put` and `create` contain a hash of their path. Any other key is recorded in its lease's row.** | 8 bytes per key. Only the second kind, which the gateway's multipart uploads use, is two-phase. |

The client never returns a key of the first kind from a write, and commits it at most once. A different client that commits one again
at its own path, under a new request id, is stopped only while the ownership row is in the same partition.

## 8. A repeated import dropped an acknowledged file

Found by reading. With lag past the bound, one listing shows a copy, the entry switches to it, and both of an import's listings miss it
or show the object that it replaced. No number of reads can tell that from a direct change, so more checks were rejected.

- An entry now stores its copy's date, and neither an import nor `fsck --repair` changes it to an older object.
- An import reports a missing copy and leaves the entry. Removing it takes a delete or `fsck --repair`.
- Removing the entry of a directly written object left a tombstone, which hid the object for good if it showed again. It now leaves none.

The three tests are in `ReconcilerTest`.

## 9. The model had no operation for an import's adoption

20 of 80,677 seeds, all of the race `LATE_HOLD_SCAN`, listed an unexpected `X/a.b`. It looked like a deleted file, and was not.
The race deletes `X` with its file `X/a`, and another producer then writes `X/a.b` to the bucket. The random rounds that follow
created a new `X` and requested an import, which adds new objects by design. The history had no operation for that.

| option | result |
| --- | --- |
| No imports after this race, or delete the object first | Rejected, because it changes the workload. It would have hidden bug 10. |
| A put with an unknown outcome at each import request | Rejected, because it leaves open whether the object must stay intact. |
| **`AdoptionMonitor` records an exclusive put when the object's entry commits, if an import was requested over a lag bound earlier** | The race's 2,017 seeds up to 80,659 have 20 adoptions and no linearizability violation. |

An earlier appearance, or one with another path, other bytes or no parent, still fails. The other races' foreign objects may never appear.
The final cleanup now waits for running imports: in seed 7939 it deleted the object directly, 2 s before an import adopted it from a lagging LIST.

## 10. A repeated import left a directory's marker

With that model, seed 7939 did not converge. An import added a file to an empty authoritative directory, and no task checked the
directory's marker again. No answer was wrong. Each page of a repeated import that adopts something now queues the marker task.
`RegressionTest` has one test for 9 and 10.

## 11. The workload of seed 82844 never ended

At 3a0f6e4 a stalled commit held a lock on `/c`. Each blocked mutation repeats its LIST, and the workload starts a new mutation for 15% of LISTs, so it sent
6,500 calls in 3 s and exhausted the heap. A client now starts no interfering mutation while it has 32 pending tasks, and that seed passes.

This changes the workload, so it was reviewed separately. It changes no check, fault or other call. In seeds 0 to 599 no client reached the limit,
so those runs are the same as without it. Only the runaway overload is no longer simulated. It has no regression test, because the seed changes with the code.

## 12. An emptied directory never got its marker

Seed 29826 was the only failure in 100,000 at 7987c30. A marker task found a file in its directory, and the commit that deleted the task stalled.
The file was then renamed away. The next scan ran the same task together with the tombstone's, and relied on it to write the marker. The stalled
commit landed first, so the claim conflicted and no task was left. No answer was wrong, but the bucket lacked the marker of an empty directory.

A marker task that has to run again is now rewritten with a new token before the other tasks end. Making its deletion conditional on an unchanged
directory was rejected, because that never commits in a busy one. The test in `RegressionTest` fails without the fix.

## 13. A fault of the test: the bucket was compared before it was idle

Seeds 57615 and 78591 were the only failures in 100,000 at 7a8d3ed, each with one unexpected staging object. The simulation delays a store request by up to 40 s, and
with these seeds waited only 35 s before it asked for convergence. In both, the upload of a killed client arrived less than one lag bound (4 s) before the last LIST,
by 2.5 s and by 12 ms, and the store did not show it yet.

The test now first waits for the delays that are still running. Its seeds, faults, calls and comparison are unchanged, so the sweep still has to delete that object.
It does so 5.8 and 8.1 s after the upload, and both seeds fail without the sweep.

The wait is at most 10 s, and occurs in 15 of seeds 0 to 299. Other work can end during it, which can hide a premature report of convergence.
Of seeds 0 to 199, a count that ignores names and claims fails 17 with the wait and 18 without. One that ignores staging objects fails the same 27.
