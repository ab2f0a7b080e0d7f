# Removing each safety rule

`experiments/rule-removal/remove_rules.py` patches out one rule, runs seeds from 0, and counts them up to the first failure.
The last section has the latest run. In the first two, of 73 removals, 45 gave a violation, one hung the run, and **27 have not been noticed** in these short runs.

- Run A is `--seeds 40`, before isolated leaders lasted longer and pages could outlast the history. Its unpatched control passed.
- Run B is an unfinished longer run at commit e555a6d. A blank means no result yet; its control had not ended or failed.

The restart rule is tested on real processes by `RestartRuleIT`; no run has removed it here.

| name | removed rule | seeds, A | seeds, B | violation |
| --- | --- | --- | --- | --- |
| `timestamp-quorum` | The sequencer confirms its leadership before it issues a timestamp | over 40 | 40 | `ANSWERED_WITHOUT_QUORUM` |
| `timestamp-sharing` | Callers share a timestamp only if it was requested after they arrived | 3 | 5 | `NOT_LINEARIZABLE` |
| `move-log-floor` | A new sequencer leader reports earlier moves as unknown | 5 | 12 | `NOT_LINEARIZABLE` |
| `path-cache-moves` | A move invalidates the path cache | 1 | 1 | `NOT_LINEARIZABLE` |
| `path-cache-version` | A cached directory is not used at an earlier timestamp | 22 | 24 | `NOT_LINEARIZABLE` |
| `path-check-direct` | Path check of a write in one partition | 14 | 31 | `NOT_LINEARIZABLE` |
| `path-check-commit` | Path check of a commit record | 5 | 47 | `NOT_LINEARIZABLE` |
| `path-check-batch` | That check covers moves in the same sequencer batch | 15 |  | `NOT_LINEARIZABLE` |
| `parent-binding` | A request is bound to the parent that its client resolved | 2 |  | `NOT_LINEARIZABLE` |
| `no-cycle` | No directory moves into its own subtree | unknown |  | the run hangs |
| `serial-append` | A partition has one batch in flight | 3 | 5 | `NOT_LINEARIZABLE` |
| `read-waits-for-write` | A read waits for the direct writes in flight | 12 | 20 | `NOT_LINEARIZABLE` |
| `read-waits-for-resolve` | A read waits for the resolutions in flight | 3 | 2 | `NOT_LINEARIZABLE` |
| `read-lock-outcome` | A read that meets a lock asks for its outcome | 1 | 5 | `NOT_LINEARIZABLE` |
| `read-term` | A deposed leader refuses a read that carries a later term | over 40 |  | none |
| `term-registration` | A leader serves nothing until its term is registered | over 40 |  | none |
| `read-term-end` | A read fails if its leader's term ended meanwhile | over 40 |  | none |
| `read-snapshot` | A read undoes the writes after its timestamp | 2 | 3 | `NOT_LINEARIZABLE` |
| `read-horizon` | A read below the history horizon is refused | over 40 |  | none |
| `read-epoch` | A read checks the shard's epoch | 1 | 1 | `NOT_LINEARIZABLE` |
| `write-epoch` | A write checks the shard's epoch | 3 | 3 | `NOT_LINEARIZABLE` |
| `name-lock` | A write conflicts with the lock on its name | 11 |  | `BUCKET_NOT_CONVERGED` |
| `shard-lock` | Splits and emptiness checks lock whole shards | 17 | 5 | `NOT_LINEARIZABLE` |
| `split-drain` | A split waits for the earlier lock holders | over 40 |  | none |
| `emptiness` | A directory that was found empty is unchanged at the commit | 14 | 5 | `NOT_LINEARIZABLE` |
| `abort-is-final` | A commit does not replace a recorded abort | 1 | 5 | `NOT_LINEARIZABLE` |
| `commit-is-final` | An abort does not replace a recorded commit | 27 | 5 | `NOT_LINEARIZABLE` |
| `outcome-retention` | An outcome outlives the locks | over 40 |  | none |
| `logged-result` | A request id has at most one result | 31 | 31 | `NOT_LINEARIZABLE` |
| `result-after-split` | A logged result is found after a split | over 40 |  | none |
| `request-expiry` | A request id below the horizon is refused | over 40 | 76 | `NOT_LINEARIZABLE` |
| `fresh-refusal` | A refusal is found at a timestamp taken after the request arrived | 1 | 2 | `NOT_LINEARIZABLE` |
| `outcome-unknown` | After an unanswered attempt, a failure is "outcome unknown" | 1 | 5 | `NOT_LINEARIZABLE` |
| `listing-validation` | A cached listing is validated at each timestamp | 3 | 3 | `NOT_LINEARIZABLE` |
| `listing-not-newer` | A listing newer than T is not served at T | 18 | 18 | `NOT_LINEARIZABLE` |
| `observation-listing` | Observation rule in a merged listing | 40 | 21 | `NOT_LINEARIZABLE` |
| `observation-unindexed` | Observation rule in the listing of a store-only directory | 4 | 29 | `NOT_LINEARIZABLE` |
| `observation-import` | The store's answer does not count after an import | over 40 | 28 | `NOT_LINEARIZABLE` |
| `observation-moved` | A merged listing restarts if its directory moved | over 40 |  | none |
| `observation-lookup` | Observation rule in a lookup | over 40 |  | none |
| `observation-write` | Observation rule in a mutation, adoption or import | over 40 |  | none |
| `observation-refusal` | Observation rule in a refusal | over 40 |  | none |
| `read-if-match` | A read is conditional on the object's ETag | over 40 |  | none |
| `lease-commit` | No upload is committed after its lease was revoked | over 40 |  | none |
| `lease-revoked` | An upload is collected only after its lease was revoked | 9 | 13 | `NO_PROGRESS` |
| `lease-unreferenced` | An upload is collected only if nothing refers to it | 10 | 3 | `NO_PROGRESS` |
| `claim-unowned` | A copy claims only an unowned key | 34 |  | `NO_PROGRESS` |
| `claim-path` | A claim is checked against the file's path | over 40 |  | none |
| `claim-slot` | A claim is checked against the file's slot | over 40 |  | none |
| `copy-expires` | A copy expires at its claim's deadline | 31 | 15 | `BUCKET_NOT_CONVERGED` |
| `delete-expires` | A delete expires at its claim's deadline | 24 |  | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-lag` | A claim lasts a lag bound past its deadline | 2 | 2 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-longest-request` | A claim also lasts for the longest request | over 40 |  | none |
| `never-overwrite` | A copy goes only to a key that the store shows as absent | 8 |  | `BUCKET_NOT_CONVERGED` |
| `foreign-object` | An object without the expected ETag or stamp is not switched to or deleted | over 40 |  | none |
| `switch-seen` | An entry switches only to a copy that the store shows | 4 | 2 | `BUCKET_NOT_CONVERGED` |
| `switch-version` | An entry switches only if it still has the copy's source | 1 | 3 | `NOT_LINEARIZABLE` |
| `switch-commit` | That condition is checked again at the commit | over 40 |  | none |
| `switch-path` | An entry switches only if it still has the copy's path | over 40 |  | none |
| `break-cycle` | A cycle of copies is broken through a staging key | over 40 |  | none |
| `hold-recorded` | A directory move or delete holds its backing prefix | 1 |  | `NO_PROGRESS` |
| `hold-copy` | Nothing is copied under a held prefix | over 40 |  | none |
| `prune-first-check` | Pruning: no claim before the LIST | over 40 |  | none |
| `prune-second-check` | Pruning: no claim after the LIST | over 40 |  | none |
| `prune-both-checks` | Pruning: both claim checks | 1 |  | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-list` | Pruning: LIST shows nothing | 8 |  | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-head` | Pruning: HEAD agrees | over 40 |  | none |
| `prune-version` | Pruning: the tombstone and its task are unchanged | 1 |  | `NOT_LINEARIZABLE` |
| `import-late-insert` | An insert is refused once the directory is authoritative | over 40 |  | none |
| `import-delay` | The deciding scan starts a lag bound after the request | 3 |  | `NOT_LINEARIZABLE` |
| `import-cutoff` | The import of a moved subtree skips later objects | over 40 |  | none |
| `import-unreferenced` | A repeated import adopts only unowned objects | 10 |  | `NOT_LINEARIZABLE` |
| `import-two-checks` | A repeated import removes an entry only after two checks | over 40 |  | none |

## The removals that were not noticed

These explanations come from reading the code, and are not measured.

| likely cause | rules |
| --- | --- |
| The simulation makes no direct change to a merged directory or to an owned or claimed key. | `foreign-object`, `import-cutoff`, `import-two-checks` |
| Another rule covers most cases: the term registry also routes requests; a claim also requires its task to be unchanged; each pruning check covers the others; an import also writes each slot that a late insert could. | `read-term`, `term-registration`, `claim-slot`, `prune-first-check`, `prune-second-check`, `prune-head`, `import-late-insert` |
| The schedule is rare, and needs more seeds or a fault aimed at it. | all others |

## 400 seeds for each rule

At commit 0df8511 the unpatched control passed, 53 of 73 removals were noticed, and **20 were not**.
`observation-import` was noticed in run B and not here, so the denser load lost some coverage.

| name | removed rule | seeds | violation |
| --- | --- | --- | --- |
| `abort-is-final` | A commit does not replace a recorded abort | 13 | `NO_PROGRESS` |
| `break-cycle` | A cycle of copies is broken through a staging key | over 400 | none |
| `claim-lag` | A claim lasts a lag bound past its deadline | 5 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-longest-request` | A claim also lasts for the longest request | 93 | `PRUNED_WITHOUT_VERIFICATION` |
| `claim-path` | A claim is checked against the file's path | over 400 | none |
| `claim-slot` | A claim is checked against the file's slot | over 400 | none |
| `claim-unowned` | A copy claims only an unowned key | 10 | `NO_PROGRESS` |
| `commit-is-final` | An abort does not replace a recorded commit | 12 | `NO_PROGRESS` |
| `copy-expires` | A copy expires at its claim's deadline | 8 | `NO_PROGRESS` |
| `delete-expires` | A delete expires at its claim's deadline | 16 | `PRUNED_WITHOUT_VERIFICATION` |
| `emptiness` | A directory that was found empty is unchanged at the commit | 3 | `NOT_LINEARIZABLE` |
| `foreign-object` | An object without the expected ETag or stamp is not switched to or deleted | over 400 | none |
| `fresh-refusal` | A refusal is found at a timestamp taken after the request arrived | 3 | `NOT_LINEARIZABLE` |
| `hold-copy` | Nothing is copied under a held prefix | 278 | `BUCKET_NOT_CONVERGED` |
| `hold-recorded` | A directory move or delete holds its backing prefix | 1 | `NO_PROGRESS` |
| `import-cutoff` | The import of a moved subtree skips later objects | over 400 | none |
| `import-delay` | The deciding scan starts a lag bound after the request | 3 | `NOT_LINEARIZABLE` |
| `import-late-insert` | An insert is refused once the directory is authoritative | over 400 | none |
| `import-two-checks` | A repeated import removes an entry only after two checks | over 400 | none |
| `import-unreferenced` | A repeated import adopts only unowned objects | 10 | `NOT_LINEARIZABLE` |
| `lease-commit` | No upload is committed after its lease was revoked | 122 | `NO_PROGRESS` |
| `lease-revoked` | An upload is collected only after its lease was revoked | 44 | `NO_PROGRESS` |
| `lease-unreferenced` | An upload is collected only if nothing refers to it | 3 | `NO_PROGRESS` |
| `listing-not-newer` | A listing newer than T is not served at T | 3 | `NOT_LINEARIZABLE` |
| `listing-validation` | A cached listing is validated at each timestamp | 1 | `NOT_LINEARIZABLE` |
| `logged-result` | A request id has at most one result | 3 | `NOT_LINEARIZABLE` |
| `move-log-floor` | A new sequencer leader reports earlier moves as unknown | 5 | `NOT_LINEARIZABLE` |
| `name-lock` | A write conflicts with the lock on its name | 21 | `BUCKET_NOT_CONVERGED` |
| `never-overwrite` | A copy goes only to a key that the store shows as absent | 24 | `BUCKET_NOT_CONVERGED` |
| `no-cycle` | No directory moves into its own subtree | unknown | the run hangs |
| `observation-import` | The store's answer does not count after an import | over 400 | none |
| `observation-listing` | Observation rule in a merged listing | 45 | `NOT_LINEARIZABLE` |
| `observation-lookup` | Observation rule in a lookup | over 400 | none |
| `observation-moved` | A merged listing restarts if its directory moved | over 400 | none |
| `observation-refusal` | Observation rule in a refusal | over 400 | none |
| `observation-unindexed` | Observation rule in the listing of a store-only directory | 44 | `NOT_LINEARIZABLE` |
| `observation-write` | Observation rule in a mutation, adoption or import | over 400 | none |
| `outcome-retention` | An outcome outlives the locks | over 400 | none |
| `outcome-unknown` | After an unanswered attempt, a failure is "outcome unknown" | 5 | `NOT_LINEARIZABLE` |
| `parent-binding` | A request is bound to the parent that its client resolved | 3 | `NOT_LINEARIZABLE` |
| `path-cache-moves` | A move invalidates the path cache | 1 | `NOT_LINEARIZABLE` |
| `path-cache-version` | A cached directory is not used at an earlier timestamp | 9 | `NOT_LINEARIZABLE` |
| `path-check-batch` | That check covers moves in the same sequencer batch | unknown | the run hangs |
| `path-check-commit` | Path check of a commit record | 15 | `NOT_LINEARIZABLE` |Picked up JAVA_TOOL_OPTIONS: -Xmx600m
| `path-check-direct` | Path check of a write in one partition | 15 | `NOT_LINEARIZABLE` |
| `prune-both-checks` | Pruning: both claim checks | 1 | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-first-check` | Pruning: no claim before the LIST | over 400 | none |
| `prune-head` | Pruning: HEAD agrees | over 400 | none |
| `prune-list` | Pruning: LIST shows nothing | 8 | `PRUNED_WITHOUT_VERIFICATION` |
| `prune-second-check` | Pruning: no claim after the LIST | over 400 | none |
| `prune-version` | Pruning: the tombstone and its task are unchanged | 1 | `NOT_LINEARIZABLE` |
| `read-epoch` | A read checks the shard's epoch | 1 | `NOT_LINEARIZABLE` |
| `read-horizon` | A read below the history horizon is refused | 16 | `NOT_LINEARIZABLE` |
| `read-if-match` | A read is conditional on the object's ETag | 333 | `NOT_LINEARIZABLE` |
| `read-lock-outcome` | A read that meets a lock asks for its outcome | 1 | `NOT_LINEARIZABLE` |
| `read-snapshot` | A read undoes the writes after its timestamp | 1 | `NOT_LINEARIZABLE` |
| `read-term-end` | A read fails if its leader's term ended meanwhile | 109 | `NOT_LINEARIZABLE` |
| `read-term` | A deposed leader refuses a read that carries a later term | over 400 | none |
| `read-waits-for-resolve` | A read waits for the resolutions in flight | 3 | `NOT_LINEARIZABLE` |
| `read-waits-for-write` | A read waits for the direct writes in flight | 5 | `NOT_LINEARIZABLE` |
| `request-expiry` | A request id below the horizon is refused | over 400 | none |
| `result-after-split` | A logged result is found after a split | 146 | `NOT_LINEARIZABLE` |
| `serial-append` | A partition has one batch in flight | 1 | `NOT_LINEARIZABLE` |
| `shard-lock` | Splits and emptiness checks lock whole shards | 5 | `NOT_LINEARIZABLE` |
| `split-drain` | A split waits for the earlier lock holders | over 400 | none |
| `switch-commit` | That condition is checked again at the commit | 50 | `NOT_LINEARIZABLE` |
| `switch-path` | An entry switches only if it still has the copy's path | 4 | `BUCKET_NOT_CONVERGED` |
| `switch-seen` | An entry switches only to a copy that the store shows | 8 | `NO_PROGRESS` |
| `switch-version` | An entry switches only if it still has the copy's source | 1 | `NOT_LINEARIZABLE` |
| `term-registration` | A leader serves nothing until its term is registered | over 400 | none |
| `timestamp-quorum` | The sequencer confirms its leadership before it issues a timestamp | 7 | `NOT_LINEARIZABLE` |
| `timestamp-sharing` | Callers share a timestamp only if it was requested after they arrived | 1 | `NOT_LINEARIZABLE` |
| `write-epoch` | A write checks the shard's epoch | 2 | `NOT_LINEARIZABLE` |
