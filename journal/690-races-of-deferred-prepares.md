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

**Still unnoticed.** At 9c75277, 1,200 seeds pass without `observation-refusal`, `claim-fresh-listing`, `import-two-checks`, `precise-clock`, `switch-once` or `rename-follows-overwrite`.
At 7cc3334 each failed within 600 seeds. Later checks, such as the HEAD before each request, may cover for them; that was not examined.
`observation-write`, `observation-write-expiry`, `import-unreferenced` and `claim-path` pass 600 seeds at 7cc3334 too.
