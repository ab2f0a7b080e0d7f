# Removing each safety rule

`experiments/rule-removal/remove_rules.py` patches out one rule, runs seeds from 0, and counts them up to the first failure.
**76 of 81 removals fail the simulation.** Four of the others form two redundant pairs, and removing either pair fails.
`observation-moved` appears to be unnecessary.

## Attempts

| simulation | result |
| --- | --- |
| Random load and faults, 40 seeds per rule and part of a longer run | 27 of 73 removals unnoticed; one hung. |
| Denser load and longer isolation of leaders, 400 seeds | 20 unnoticed; two hung. `observation-import`, which the sparser load had noticed, was lost. |
| **Odd seeds start with a scripted race, messages are delayed by kind, and two more invariants** | The table below. |

The missed rules need several steps in one order, tens of seconds apart, with no other write to the name in between. Denser load makes that rarer.

Failures and wrong guesses:

- `term-registration`, `claim-slot` and `import-late-insert` were guessed to be covered by other rules. Each has a race that fails without it.
- Without `no-cycle`, the walk up the parent links never ended. The product now reports a repeated link as a conflict, and a run ends after 20 million tasks.
- A race can explain its own wrong answer. A lookup that wrongly got `NOT_FOUND` was linearizable after a concurrent rename, so that rename now always fails.
- When claims got a due time, that hint hid the removal of `claim-lag` and `claim-longest-request`. Their patches now shorten both.
  The pruner's delay still hid the second, so a new invariant requires that no key was written within the lag bound before it becomes unowned.
- Changes to the product moved `read-term-end` from 109 random seeds to over 600, and `switch-commit` from 50 to 303. Both now have a race.
  `claim-path`, `claim-slot` and `switch-path` still take hundreds of seeds.

## The removals that do not fail

| rule | reason |
| --- | --- |
| `read-term`, `term-routing` | A request goes to the node that the registry names, which has replaced any older leader of its own before it registered. The term check matters only if routing is wrong. |
| `prune-first-check`, `prune-second-check` | A key stays owned until its own claim has verified its delete, and no claim starts under an unchanged tombstone. So either check is enough. |
| `observation-moved` | A moved directory's backing prefix is held until its import (`hold-copy`), after which the store's answer is ignored (`observation-import`). Each of those fails alone, so removing a pair shows nothing. This is an argument from the code; `OBSERVATION_OF_REUSED_PREFIX` moves a directory twice during a listing and passes without the rule. The rule was kept. |

`prune-head` fails only an invariant on the request log; no wrong answer has been seen without it. Two rules have no removal here:
the restart rule, which `RestartRuleIT` tests on real processes, and the rule that an import never changes an entry to an older object.

## Results

At commit d579d01, with up to 600 seeds per row. The unpatched code passed seeds 0 to 3,999.

| name | removed rule | seeds | violation |
| --- | --- | --- | --- |
| `timestamp-quorum` | The sequencer confirms its leadership before it issues a timestamp | 29 | `ANSWERED_WITHOUT_QUORUM` |
| `timestamp-sharing` | Callers share a timestamp only if it was requested after they arrived | 9 | `NOT_LINEARIZABLE` |
| `move-log-floor` | A new sequencer leader reports earlier moves as unknown | 5 | `NOT_LINEARIZABLE` |
| `path-cache-moves` | A move invalidates the path cache | 1 | `NOT_LINEARIZABLE` |
| `path-cache-version` | A cached directory is not used at an earlier timestamp | 72 | `NOT_LINEARIZABLE` |
| `path-check-direct` | Path check of a write in one partition | 5 | `NOT_LINEARIZABLE` |
| `path-check-commit` | Path check of a commit record | 3 | `NOT_LINEARIZABLE` |
| `path-check-batch` | That check covers moves in the same sequencer batch | 32 | `NOT_LINEARIZABLE` |
| `parent-binding` | A request is bound to the parent that its client resolved | 5 | `NOT_LINEARIZABLE` |
| `no-cycle` | No directory moves into its own subtree | 1 | `NOT_LINEARIZABLE` |
| `serial-append` | A partition has one batch in flight | 3 | `NOT_LINEARIZABLE` |
| `header-bypass` | A shard header is not read from the cache while a batch changes it | 34 | `NOT_LINEARIZABLE` |
| `read-waits-for-write` | A read waits for the direct writes in flight | 15 | `NOT_LINEARIZABLE` |
| `read-waits-for-resolve` | A read waits for the resolutions in flight | 3 | `NOT_LINEARIZABLE` |
| `read-lock-outcome` | A read that meets a lock asks for its outcome | 1 | `NOT_LINEARIZABLE` |
| `read-term` | A deposed leader refuses a read that carries a later term | over 600 | none |
| `term-routing` | A request goes to the leader that the term registry names | over 600 | none |
| `term-registration` | A leader serves nothing until its term is registered | 8 | `NOT_LINEARIZABLE` |
| `read-term-end` | A read fails if its leader's term ended meanwhile | 80 | `NOT_LINEARIZABLE` |
| `read-snapshot` | A read undoes the writes after its timestamp | 1 | `NOT_LINEARIZABLE` |
| `read-snapshot-packed` | That also holds for the files that a scan packs into a block | 1 | `NOT_LINEARIZABLE` |
| `read-horizon` | A read below the history horizon is refused | 35 | `NOT_LINEARIZABLE` |
| `read-epoch` | A read checks the shard's epoch | 1 | `NOT_LINEARIZABLE` |
| `write-epoch` | A write checks the shard's epoch | 5 | `NOT_LINEARIZABLE` |
| `name-lock` | A write conflicts with the lock on its name | 15 | `BUCKET_NOT_CONVERGED` |
| `shard-lock` | Splits and emptiness checks lock whole shards | 5 | `NOT_LINEARIZABLE` |
| `split-drain` | A split waits for the earlier lock holders | 46 | `NO_PROGRESS` |
| `emptiness` | A directory that was found empty is unchanged at the commit | 5 | `NOT_LINEARIZABLE` |
| `abort-is-final` | A commit does not replace a recorded abort | 3 | `NOT_LINEARIZABLE` |
| `commit-is-final` | An abort does not replace a recorded commit | 3 | `NOT_LINEARIZABLE` |
| `outcome-retention` | An outcome outlives the locks | 4 | `NOT_LINEARIZABLE` |
| `logged-result` | A request id has at most one result | 42 | `NOT_LINEARIZABLE` |
| `result-after-split` | A logged result is found after a split | 42 | `NOT_LINEARIZABLE` |
| `request-expiry` | A request id below the horizon is refused | 2 | `NOT_LINEARIZABLE` |
| `fresh-refusal` | A refusal is found at a timestamp taken after the request arrived | 1 | `NOT_LINEARIZABLE` |
| `outcome-unknown` | After an unanswered attempt, a failure is "outcome unknown" | 5 | `NOT_LINEARIZABLE` |
| `listing-validation` | A cached listing is validated at each timestamp | 1 | `NOT_LINEARIZABLE` |
| `listing-sharing` | A listing shares only a validation at its own timestamp or a later one | 1 | `NOT_LINEARIZABLE` |
| `listing-not-newer` | A listing newer than T is not served at T | 73 | `NOT_LINEARIZABLE` |
| `observation-listing` | Observation rule in a merged listing | 18 | `NOT_LINEARIZABLE` |
| `observation-unindexed` | Observation rule in the listing of a store-only directory | 14 | `NOT_LINEARIZABLE` |
| `observation-import` | The store's answer does not count after an import | 18 | `NOT_LINEARIZABLE` |
| `observation-moved` | A merged listing restarts if its directory moved | over 600 | none |
| `observation-lookup` | Observation rule in a lookup | 14 | `NOT_LINEARIZABLE` |
| `observation-write` | Observation rule in a mutation, adoption or import | 16 | `NOT_LINEARIZABLE` |
| `observation-refusal` | Observation rule in a refusal | 14 | `NOT_LINEARIZABLE` |
| `read-if-match` | A read is conditional on the object's ETag | 54 | `NOT_LINEARIZABLE` |
| `lease-commit` | No upload is committed after its lease was revoked | 10 | `NO_PROGRESS` |
| `lease-revoked` | An upload is collected only after its lease was revoked | 10 | `NO_PROGRESS` |
| `lease-unreferenced` | An upload is collected only if nothing refers to it | 1 | `NO_PROGRESS` |
| `staging-key-path` | A staging key that is bound to a path is committed to no other | 52 | `NO_PROGRESS` |
| `staging-key-once` | Any other staging key is committed once | 12 | `NO_PROGRESS` |
| `claim-unowned` | A copy claims only an unowned key | 17 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-path` | A claim is checked against the file's path | 382 | `NOT_LINEARIZABLE` |
| `claim-slot` | A claim is checked against the file's slot | 262 | `NOT_LINEARIZABLE` |
| `copy-expires` | A copy expires at its claim's deadline | 35 | `PRUNED_WITHOUT_VERIFICATION` |
| `delete-expires` | A delete expires at its claim's deadline | 1 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-lag` | A claim lasts a lag bound past its deadline | 5 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-longest-request` | A claim also lasts for the longest request | 38 | `PRUNED_WITHOUT_VERIFICATION` |
| `never-overwrite` | A copy goes only to a key that the store shows as absent | 30 | `BUCKET_NOT_CONVERGED` |
| `foreign-object` | An object without the expected ETag or stamp is not switched to or deleted | 24 | `BUCKET_NOT_CONVERGED` |
| `switch-seen` | An entry switches only to a copy that the store shows | 12 | `NO_PROGRESS` |
| `switch-version` | An entry switches only if it still has the copy's source | 3 | `NOT_LINEARIZABLE` |
| `switch-commit` | That condition is checked again at the commit | 36 | `NOT_LINEARIZABLE` |
| `switch-path` | An entry switches only if it still has the copy's path | 177 | `BUCKET_NOT_CONVERGED` |
| `switch-once` | A transaction switches an entry to one copy only | 30 | `NO_PROGRESS` |
| `switch-recorded` | A switch in a directory from the store is recorded in the history | 18 | `NOT_LINEARIZABLE` |
| `break-cycle` | A cycle of copies is broken through a staging key | 28 | `NO_PROGRESS` |
| `hold-recorded` | A directory move or delete holds its backing prefix | 1 | `NO_PROGRESS` |
| `hold-copy` | Nothing is copied under a held prefix | 18 | `NOT_LINEARIZABLE` |
| `prune-first-check` | Pruning: no claim before the LIST | over 600 | none |
| `prune-second-check` | Pruning: no claim after the LIST | over 600 | none |
| `prune-list` | Pruning: LIST shows nothing | 20 | `NOT_LINEARIZABLE` |
| `prune-head` | Pruning: HEAD agrees | 2 | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-version` | Pruning: the tombstone and its task are unchanged | 11 | `NOT_LINEARIZABLE` |
| `import-late-insert` | An insert is refused once the directory is authoritative | 18 | `NOT_LINEARIZABLE` |
| `import-delay` | The deciding scan starts a lag bound after the request | 3 | `NOT_LINEARIZABLE` |
| `import-cutoff` | The import of a moved subtree skips later objects | 20 | `BUCKET_NOT_CONVERGED` |
| `import-unreferenced` | A repeated import adopts only unowned objects | 15 | `NOT_LINEARIZABLE` |
| `import-two-checks` | A repeated import removes an entry only after two checks a lag bound apart | 26 | `NOT_LINEARIZABLE` |
| `import-keeps-copy` | An import never removes the entry of an object that the reconciler wrote | 66 | `NOT_LINEARIZABLE` |
| `read-term + term-routing` | Both rules | 97 | `NOT_LINEARIZABLE` |
| `prune-first-check + prune-second-check` | Both rules | 11 | `PRUNED_WITHOUT_VERIFICATION` |
