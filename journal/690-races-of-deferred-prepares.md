# The simulation no longer noticed the removal of four rules

**Found by** a model that ran the rule removal of [entry 102](102-rule-removal.md) again. `deferred-capacity`, `deferred-newest` and `deferred-registration` each passed 200 race seeds, and so did `read-term-end`.

**Cause.** The races `UNLOGGED_COMMITS` and `LATE_REGISTRATION` need committed prepares that no partition has logged, so they delay the resolutions of renames in the root.
A rename in a directory from the store now reads its destination before its reply, for its fallback copies. That read resolves the rename's prepare, and the resolution's append logs every deferred prepare.
A trace of the partition's batches showed a resolution for each of the nine renames, 20 ms or less after its prepare, and so before the crash. The races still reached every gate, so `races.missed` stayed 0.
`FAILED_RESOLUTION` needs an unresolved rename too, and was not traced.

**Fix.** The three races run in a directory that a client has created. The product is unchanged.

**Failed attempt.** An import of the root changed nothing: the read depends on the directory's id, which an import keeps.

| removed rule | first failing seed | race seeds until then | test of `DeferredPreparesTest` that fails too |
| --- | --- | --- | --- |
| `deferred-capacity` | 205 | 69 | `prepareBeyondTheCapacityIsLogged` |
| `deferred-newest` | 94 | 32 | `lateCommitDoesNotReplaceAnUnloggedPrepare` |
| `deferred-registration` | 217 | 73 | `replacedTermCannotRegister` |
| `read-term-end` | 58 | 20 | not checked |

Each seed fails as `NOT_LINEARIZABLE`, and is among the 450 of the build. The three unit tests existed, so the build would have noticed those removals.

**Still unnoticed by the simulation.** At 9c75277, 1,200 seeds pass without `observation-refusal`, `claim-fresh-listing`, `import-two-checks`, `precise-clock`, `switch-once` or `rename-follows-overwrite`.
At 7cc3334 each failed within 600 seeds.
`observation-write`, `observation-write-expiry`, `import-unreferenced` and `claim-path` pass 600 seeds at 7cc3334 too.

## Direct tests of the six

With the first five removed together at 7a4310e, one of 803 in-process tests of the reconciler, the namespace and scripted simulations failed:
`DirectWriteLossTest.staleAbsenceAfterAFailedReadRemovesNoEntry`, for `import-two-checks`. No test on real processes was run.

None of the rules is redundant. The tests of `SafetyRulesTest` pass on the product, and with each rule removed exactly one of them fails.

| removed rule | test | result without the rule |
| --- | --- | --- |
| `observation-refusal` | `renameIsNotRefusedForALateListingThatMissesAnOverwrittenFile` | `NOT_FOUND` for a file that existed throughout |
| `claim-fresh-listing` | `copySparesAnObjectThatIsWrittenWhileItsListingIsInFlight` | A copy overwrites a producer's object in an authoritative directory. |
| `import-two-checks` | `importRemovesAnEntryOnlyALagBoundAfterItsFirstCheck` | The entry is removed within a lag bound. |
| `precise-clock` | `nodeWithOnlySlowClockReadingsDatesNoMutation` | The node accepts an estimate from readings that take 2 s. |
| `switch-once` | `twoStagingCopiesThatSettleTogetherLeakNoObject` | A staging object stays. The test writes the second task itself. |
| `import-follows-overwrite` | `importUpdatesTheEntryOfAnOverwrittenFile` | An import removes an overwritten file from the listing. |

**The sixth patch removed another rule.** Since 508f68f, the text of `rename-follows-overwrite` matched the second check of an import. That patch is now `import-follows-overwrite`, which is what the 1,200 seeds passed.
With the corrected patch, `DirectWriterTest.renamedFileFollowsAnEarlierOverwrite` and `SettlingTest.copyOfARenamedFileWaitsForAnEarlierOverwrite` fail. Whether the simulation fails too is not known.

**Probable reasons for the misses,** from the code and not traced. A rename in a merged directory no longer has an optimistic first attempt, which the race of `observation-refusal` expects.
A copy into a merged directory now always follows a HEAD, so `claim-fresh-listing` matters less there.

**Failed attempt.** A test that wrote the object again after an import's first check passed without `import-two-checks`. The test now asserts the delay.
