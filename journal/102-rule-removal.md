# Removing each safety rule

`experiments/rule-removal/remove_rules.py` patches out one rule, runs seeds from 0, and counts them up to the first failure.
**118 of 121 removals fail the simulation.** Two of the others are a redundant pair, and removing both fails. The third is not a safety rule.

## Attempts

| simulation | result |
| --- | --- |
| Random load and faults, 40 seeds per rule and part of a longer run | 27 of 73 removals unnoticed; one hung. |
| Denser load and longer isolation of leaders, 400 seeds | 20 unnoticed; two hung. `observation-import`, which the sparser load had noticed, was lost. |
| **Odd seeds start with a scripted race, messages are delayed by kind, and two more invariants** | 76 of 81 noticed. |

The missed rules need several steps in one order, tens of seconds apart, with no other write to the name in between. Denser load makes that rarer.

Failures and wrong guesses:

- `term-registration`, `claim-slot` and `import-late-insert` were guessed to be covered by other rules. Each has a race that fails without it.
- Without `no-cycle`, the walk up the parent links never ended. The product now reports a repeated link as a conflict, and a run ends after 20 million tasks.
- A race can explain its own wrong answer. A lookup that wrongly got `NOT_FOUND` was linearizable after a concurrent rename, so that rename now always fails.
- When claims got a due time, that hint hid the removal of `claim-lag` and `claim-longest-request`. Their patches now shorten both.
  The pruner's delay still hid the second, so a new invariant requires that no key was written within the lag bound before it becomes unowned.
- Changes to the product moved `read-term-end` from 109 random seeds to over 600, and `switch-commit` from 50 to 303. Both now have a race.

## Rules that the first table lacked or missed

The first table had 81 rules, of which 76 failed. A second pass over the design added 33 rules, and [deferred prepares](125-deferred-prepares.md) added 7.
They needed 16 more races, wall clock jumps and short LIST pages. The unpatched code passed all of these.

- **`observation-moved` was argued to be unnecessary, and that was wrong.** The argument was that a moved directory's prefix is held until its import, after which
  the store's answer is ignored. But a deleted directory's header is dropped at the history horizon, and a missing header reads as merged and unchanged.
  A LIST of a store-only subdirectory that is delayed for that long then returns another directory's files (`OBSERVATION_OF_PURGED_DIRECTORY`).
- **`read-term` was hidden by a network that never misdelivers.** A peer request does not name its receiver, so after an address is reused it can reach a deposed
  leader (`MISDELIVERED_READ`).
- Three races first passed without their rule. A stale "found" is linearizable before a concurrent delete, so `observation-read-expiry` needs a file that exists throughout.
  A slow append also delayed the confirmation that had to overtake it (`timestamp-own-term`). And a gate does not delay a node's request to itself (`deferred-registration`).

## The removals that do not fail

**`term-routing` is not a safety rule.** With `read-term`, a request may go to any node, which `MISDELIVERED_READ` now tests. It stays because it is how a node finds the leader.

**Either of `prune-first-check` and `prune-second-check` is enough.** The starting design checked only for claims. The product checks for any owned object or hold.
This is an argument from the code:

1. While a tombstone is unchanged, nothing under its key becomes owned except through a hold that exists already. A claim needs a file at that path (`claim-path`,
   `claim-slot`) and no hold (`hold-copy`), and an adoption needs an empty slot. The prune requires the unchanged tombstone (`prune-version`).
   So once the first check has passed, the second finds no object.
2. A key stays owned until a LIST, a lag bound after its last write, has missed it (`claim-lag`, `delete-renewed`). So once the second check has passed,
   every object that ListGuard knew under the key is verified gone, however early the pruner's own LIST was. That LIST only finds other producers' objects.

Both stay. The first avoids a LIST, and a false report of a foreign object, for each tombstone whose delete is pending. The second keeps G3 independent of
the rules in step 1, for one more round of index reads per batch.

## Rules without a removal

| rule | checked by |
| --- | --- |
| The restart rule | `RestartRuleIT`, with each part removed in [032](032-restart-rule.md) |
| An import never changes an entry to an older object | `importKeepsAcknowledgedFilesWhenLagExceedsItsBound` |
| A request is sent only after its claim; no delete by prefix; a repeated import deletes no object | The code has no condition to remove. The request log and the foreign objects are checked in every seed. |
| `_SUCCESS` is copied last; the delete grace; snapshot pins; the lag alarm; the limits on key length and merged listings | No answer through ListGuard becomes wrong without them. |

`prune-head` fails only an invariant on the request log; no wrong answer has been seen without it.

## Results

For the product at commit a2ead02, with up to 1,000 seeds per row, and 400 for each of the two pruning checks. The unpatched code passed those 1,000.
Nine rules of imports and holds were run again after the batched import (57cad85), and each failed within 98 seeds.
Once the sequencer stored its last moves (f87df04), `move-log-gap` passed 250 seeds. A variant of `NEW_SEQUENCER` now fails without it at seed 137.
`claim-slot`, `split-drain` and `deferred-term` need more than the 300 seeds of the build.

| name | removed rule | seeds | violation |
| --- | --- | --- | --- |
| `timestamp-quorum` | The sequencer confirms its leadership before it issues a timestamp | 13 | `ANSWERED_WITHOUT_QUORUM` |
| `timestamp-own-term` | A new sequencer leader issues timestamps only after an entry of its own term | 66 | `NOT_LINEARIZABLE` |
| `timestamp-sharing` | Callers share a timestamp only if it was requested after they arrived | 3 | `NOT_LINEARIZABLE` |
| `move-log-floor` | A new sequencer leader reports earlier moves as unknown | 57 | `NOT_LINEARIZABLE` |
| `move-log-gap` | A node that may have missed moves treats every directory as moved | 57 | `NOT_LINEARIZABLE` |
| `path-cache-moves` | A move invalidates the path cache | 1 | `NOT_LINEARIZABLE` |
| `path-cache-version` | A cached directory is not used at an earlier timestamp | 37 | `NOT_LINEARIZABLE` |
| `path-cache-absent` | Absent names are never cached | 1 | `NOT_LINEARIZABLE` |
| `path-check-direct` | Path check of a write in one partition | 15 | `NOT_LINEARIZABLE` |
| `path-check-commit` | Path check of a commit record | 32 | `NOT_LINEARIZABLE` |
| `path-check-batch` | That check covers moves in the same sequencer batch | 32 | `NOT_LINEARIZABLE` |
| `parent-binding` | A request is bound to the parent that its client resolved | 14 | `NOT_LINEARIZABLE` |
| `close-binding` | `close()` never resolves its parent again | 11 | `NOT_LINEARIZABLE` |
| `no-cycle` | No directory moves into its own subtree | 5 | `NOT_LINEARIZABLE` |
| `serial-append` | A partition has one batch in flight | 3 | `NOT_LINEARIZABLE` |
| `header-bypass` | A shard header is not read from the cache while a batch changes it | 178 | `NOT_LINEARIZABLE` |
| `read-waits-for-write` | A read waits for the direct writes in flight | 58 | `NOT_LINEARIZABLE` |
| `read-waits-for-resolve` | A read waits for the resolutions in flight | 3 | `NOT_LINEARIZABLE` |
| `read-lock-outcome` | A read that meets a lock asks for its outcome | 1 | `NOT_LINEARIZABLE` |
| `read-term` | A deposed leader refuses a read that carries a later term | 42 | `NOT_LINEARIZABLE` |
| `term-carried` | A request carries the registry's term | 42 | `NOT_LINEARIZABLE` |
| `term-routing` | A request goes to the leader that the term registry names | over 1000 | none |
| `term-registration` | A leader serves nothing until its term is registered | 72 | `NOT_LINEARIZABLE` |
| `read-term-end` | A read fails if its leader's term ended meanwhile | 40 | `NOT_LINEARIZABLE` |
| `read-snapshot` | A read undoes the writes after its timestamp | 5 | `NOT_LINEARIZABLE` |
| `read-snapshot-packed` | That also holds for the files that a scan packs into a block | 1 | `NOT_LINEARIZABLE` |
| `read-horizon` | A read below the history horizon is refused | 37 | `NOT_LINEARIZABLE` |
| `read-epoch` | A read checks the shard's epoch | 1 | `NOT_LINEARIZABLE` |
| `write-epoch` | A write checks the shard's epoch | 3 | `NOT_LINEARIZABLE` |
| `write-version` | A write is conditional on the entries that it read | 1 | `NOT_LINEARIZABLE` |
| `name-lock` | A write conflicts with the lock on its name | 49 | `NO_PROGRESS` |
| `shard-lock` | Splits and emptiness checks lock whole shards | 3 | `NOT_LINEARIZABLE` |
| `lock-recovery` | A new partition leader keeps its predecessor's locks | 64 | `NOT_LINEARIZABLE` |
| `split-drain` | A split waits for the earlier lock holders | 383 | `NOT_LINEARIZABLE` |
| `split-tombstones` | A split moves tombstones too | 5 | `NO_PROGRESS` |
| `emptiness` | A directory that was found empty is unchanged at the commit | 5 | `NOT_LINEARIZABLE` |
| `abort-is-final` | A commit does not replace a recorded abort | 9 | `NOT_LINEARIZABLE` |
| `commit-is-final` | An abort does not replace a recorded commit | 29 | `BUCKET_NOT_CONVERGED` |
| `deferred-recovery` | A new leader recovers the deferred prepares that committed | 11 | `NOT_LINEARIZABLE` |
| `deferred-once` | It does not recover a prepare that its log has | 3 | `NOT_LINEARIZABLE` |
| `deferred-term` | A deferred prepare commits only while its term is the registered one | 553 | `NOT_LINEARIZABLE` |
| `deferred-logged` | The next append includes the unresolved deferred prepares | 29 | `NOT_LINEARIZABLE` |
| `deferred-capacity` | A partition defers no more prepares than the sequencer keeps | 136 | `NOT_LINEARIZABLE` |
| `deferred-newest` | A late commit does not replace a later deferred prepare | 64 | `NOT_LINEARIZABLE` |
| `deferred-registration` | A replaced term cannot register | 72 | `NOT_LINEARIZABLE` |
| `outcome-retention` | An outcome outlives the locks | 4 | `NOT_LINEARIZABLE` |
| `outcome-applied` | An outcome as of T comes from a replica that has applied T | 68 | `NOT_LINEARIZABLE` |
| `commit-expiry` | A transaction below the horizon, whose abort may be forgotten, cannot commit | 44 | `NOT_LINEARIZABLE` |
| `logged-result` | A request id has at most one result | 3 | `NOT_LINEARIZABLE` |
| `logged-refusal` | A refusal is logged like a success | 9 | `NOT_LINEARIZABLE` |
| `result-after-split` | A logged result is found after a split | 151 | `NOT_LINEARIZABLE` |
| `request-expiry` | A request id below the horizon is refused | 2 | `NOT_LINEARIZABLE` |
| `fresh-refusal` | A refusal is found at a timestamp taken after the request arrived | 1 | `NOT_LINEARIZABLE` |
| `outcome-unknown` | After an unanswered attempt, a failure is "outcome unknown" | 17 | `NOT_LINEARIZABLE` |
| `listing-validation` | A cached listing is validated at each timestamp | 1 | `NOT_LINEARIZABLE` |
| `listing-sharing` | A listing shares only a validation at its own timestamp or a later one | 1 | `NOT_LINEARIZABLE` |
| `listing-not-newer` | A listing newer than T is not served at T | 24 | `NOT_LINEARIZABLE` |
| `tombstone-listing` | A tombstone hides its name in a merged listing | 1 | `NOT_LINEARIZABLE` |
| `tombstone-lookup` | A tombstone hides its key and its prefix in a lookup | 1 | `NOT_LINEARIZABLE` |
| `observation-listing` | Observation rule in a merged listing | 18 | `NOT_LINEARIZABLE` |
| `observation-unindexed` | Observation rule in the listing of a store-only directory | 14 | `NOT_LINEARIZABLE` |
| `observation-import` | The store's answer does not count after an import | 18 | `NOT_LINEARIZABLE` |
| `observation-moved` | A merged listing restarts if its directory moved | 48 | `NOT_LINEARIZABLE` |
| `observation-lookup` | Observation rule in a lookup | 14 | `NOT_LINEARIZABLE` |
| `observation-write` | Observation rule in a mutation, adoption or import | 16 | `NOT_LINEARIZABLE` |
| `observation-refusal` | Observation rule in a refusal | 14 | `NOT_LINEARIZABLE` |
| `observation-read-expiry` | A read discards an observation from below the horizon | 62 | `NOT_LINEARIZABLE` |
| `observation-write-expiry` | So does an adoption | 46 | `NOT_LINEARIZABLE` |
| `directory-hides-object` | Of `x` and `x/` in the store, the directory is shown | 54 | `NOT_LINEARIZABLE` |
| `reserved-prefix` | No listing shows the reserved prefix | 1 | `NOT_LINEARIZABLE` |
| `staging-key-unique` | An overwrite never reuses a staging key | 5 | `NO_PROGRESS` |
| `upload-first` | An entry is committed only after its upload | 70 | `NO_PROGRESS` |
| `read-if-match` | A read is conditional on the object's ETag | 86 | `NOT_LINEARIZABLE` |
| `lease-commit` | No upload is committed after its lease was revoked | 10 | `NO_PROGRESS` |
| `lease-revoked` | An upload is collected only after its lease was revoked | 5 | `NO_PROGRESS` |
| `lease-unreferenced` | An upload is collected only if nothing refers to it | 1 | `NO_PROGRESS` |
| `staging-key-path` | A staging key that is bound to a path is committed to no other | 84 | `NO_PROGRESS` |
| `staging-key-once` | Any other staging key is committed once | 12 | `NO_PROGRESS` |
| `work-recorded` | A rename records its work in its own transaction | 21 | `NO_PROGRESS` |
| `adoption-owned` | An adopted object is owned | 21 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-unowned` | A copy claims only an unowned key | 13 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-path` | A claim is checked against the file's path | 94 | `NOT_LINEARIZABLE` |
| `claim-slot` | A claim is checked against the file's slot | 310 | `NOT_LINEARIZABLE` |
| `copy-expires` | A copy expires at its claim's deadline | 111 | `BUCKET_NOT_CONVERGED` |
| `delete-expires` | A delete expires at its claim's deadline | 27 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-lag` | A claim lasts a lag bound past its deadline | 15 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-longest-request` | A claim also lasts for the longest request | 38 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-store-clock` | Claims are timed by the store's clock | 1 | `NO_PROGRESS` |
| `delete-renewed` | A delete that did not land is renewed | 4 | `NO_PROGRESS` |
| `never-overwrite` | A copy goes only to a key that the store shows as absent | 30 | `BUCKET_NOT_CONVERGED` |
| `copy-if-match` | A copy is conditional on its source's ETag | 50 | `NOT_LINEARIZABLE` |
| `foreign-object` | An object without the expected ETag or stamp is not switched to or deleted | 24 | `BUCKET_NOT_CONVERGED` |
| `switch-seen` | An entry switches only to a copy that the store shows | 1 | `NO_PROGRESS` |
| `switch-version` | An entry switches only if it still has the copy's source | 1 | `NOT_LINEARIZABLE` |
| `switch-commit` | That condition is checked again at the commit | 36 | `NOT_LINEARIZABLE` |
| `switch-path` | An entry switches only if it still has the copy's path | 1 | `BUCKET_NOT_CONVERGED` |
| `switch-once` | A transaction switches an entry to one copy only | 30 | `NO_PROGRESS` |
| `switch-etag` | An entry takes its copy's own ETag | 52 | `NO_PROGRESS` |
| `switch-release` | A switch releases the old key | 1 | `NO_PROGRESS` |
| `switch-recorded` | A switch in a directory from the store is recorded in the history | 18 | `NOT_LINEARIZABLE` |
| `break-cycle` | A cycle of copies is broken through a staging key | 28 | `NO_PROGRESS` |
| `hold-recorded` | A directory move or delete holds its backing prefix | 1 | `NO_PROGRESS` |
| `hold-copy` | Nothing is copied under a held prefix | 1 | `BUCKET_NOT_CONVERGED` |
| `hold-subdirectories` | A hold passes to the subdirectories before it ends | 19 | `BUCKET_NOT_CONVERGED` |
| `hold-walk` | A moved or deleted subtree is visited only after its hold | 1 | `NO_PROGRESS` |
| `bucket-ownership` | A cluster changes nothing while the bucket has another's ownership object | 60 | `NOT_LINEARIZABLE` |
| `prune-first-check` | Pruning: no claim before the LIST | over 400 | none |
| `prune-second-check` | Pruning: no claim after the LIST | over 400 | none |
| `prune-list` | Pruning: LIST shows nothing | 20 | `NOT_LINEARIZABLE` |
| `prune-head` | Pruning: HEAD agrees | 1 | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-version` | Pruning: the tombstone and its task are unchanged | 41 | `NOT_LINEARIZABLE` |
| `import-late-insert` | An insert is refused once the directory is authoritative | 18 | `NOT_LINEARIZABLE` |
| `import-complete` | A directory becomes authoritative only after the last page of its scan | 3 | `NOT_LINEARIZABLE` |
| `import-delay` | The deciding scan starts a lag bound after the request | 3 | `NOT_LINEARIZABLE` |
| `import-cutoff` | The import of a moved subtree skips later objects | 20 | `BUCKET_NOT_CONVERGED` |
| `import-unreferenced` | A repeated import adopts only unowned objects | 21 | `NOT_LINEARIZABLE` |
| `import-two-checks` | A repeated import removes an entry only after two checks a lag bound apart | 26 | `NOT_LINEARIZABLE` |
| `import-natural-key` | A repeated import removes only an entry whose object is at its natural key | 21 | `NOT_LINEARIZABLE` |
| `import-version` | A repeated import removes an entry only if it and its task are unchanged | 56 | `NOT_LINEARIZABLE` |
| `import-keeps-copy` | An import never removes the entry of an object that the reconciler wrote | 98 | `NOT_LINEARIZABLE` |
| `import-exclusive` | Listing starts an import only under an exclusive path | 58 | `NOT_LINEARIZABLE` |
| `read-term + term-routing` | Both rules | 5 | `NOT_LINEARIZABLE` |
| `prune-first-check + prune-second-check` | Both rules | 4 | `PRUNED_WITHOUT_VERIFICATION` |
