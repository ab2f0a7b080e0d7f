# A prune hid a later write under a renamed directory's old path

Found by the simulation, in seed 13121. The race is older than the changes of timing that exposed it.

- **Symptom.** `a` was renamed to `a.b`, and `a.b/g` was deleted. A producer wrote `a/g` during that delete. The object stayed hidden, also from an import.
- **Cause.** The pruner had read `a.b` as merged, so that its tombstones hid keys under `a/`. The directory's import and prefix lock ended before it read that lock, 44 ms later.
  It then found an object at `a/g`, and retained the tombstone for that key, with the date of the delete.
- **Fix.** If a directory is merged with another prefix than its own and no lock is found, the pruner reads again whether it is merged, and otherwise waits for the next scan.
- **Test.** `SimulationTest.deleteInARenamedDirectoryHidesNoLaterWriteAtItsOldKey` runs that seed, which failed without the fix. Another change of timing can take the race out of it.
- **Cost.** One read, only in that race.
