# The promise check of shared reservations and renamed merged directories

The commits from c1e6a90 to 68ce7d5 were reviewed and run. All runs were on 8 cores, at load averages of up to 43, and at 68ce7d5 unless stated.
No guarantee was violated. One statement in docs/internals/architecture.md was wrong.

| promise | checked by |
| --- | --- |
| G1, G2: an acknowledged change is visible, and a removed path never reappears | `verify faults`, the interface run |
| G3: a prune follows its verification | `verify faults`: 192 prunes against the store's request log |
| G4, G8: a rename is atomic, and the bucket converges | `verify faults`; the interface run, then `await-converged` and `fsck` |
| G5: no answer without a quorum | 2,302 calls that `verify faults` started without one, and 150 of the interface run |
| G6: a listing is one snapshot | `verify faults`, the renamed snapshots |
| G7: unclosed files are invisible, and reads return the acknowledged bytes | `verify faults`; the reads also by the interface run |
| No call fails during a change of members | `verify membership` |
| Hadoop, the gateway and the CLI keep the guarantees and report unknown outcomes | the interface run |
| Later batches wait for a waiting mutation | the starvation run |

## Runs

| `listguard verify` | seed | faults | checked operations | violations |
| --- | --- | --- | --- | --- |
| `faults --duration 7m --set index.split-threshold=2`, at 229309f | 8640804448339190907 | 32 | 113,505 | 0 |
| `faults --duration 7m --set index.split-threshold=2` | 2171369730544035337 | 39 | 184,594 | 0 |
| `faults --index-nodes 5 --duration 6m --peer-delay 2ms` | 6678617210935189712 | 29 | 150,252 | 0 |
| `membership` | | 8 | 153,577 | 0 |

With that threshold every batch reserves its names. The next three runs used unseeded programs that are not in the repository, on three nodes with a lag of 2 s.

**The interface run.** Sixteen writers ran commit cycles in subtrees that started in the store alone, each with two readers. Every call went through Hadoop's
`FileSystem`, the AWS SDK on the gateway (without retries) or the CLI. Nine faults killed or paused one or two nodes, or killed all three or the gateway.
`LinearizabilityChecker` and `AvailabilityChecker` accepted all 136 histories: 22,711 answers from Hadoop, 21,382 from the gateway and 148 from the CLI.
Status 503 and exit status 1 counted as "not applied".

**Renamed snapshots.** Each of 144 merged subtrees gave 60 continuation tokens of a recursive listing, and then one of its directories was renamed. The tokens were used over
about 25 s, among 9,470 renames, deletes and puts that reused the old names. All 8,640 listings equalled their snapshot, and none expired. No fault was injected.

**Starvation.** Four senders repeated a batch of 2,001 renames on the same names, beside open-loop overwrites of those names. Each row is one run, after a warm-up.

| shared reservations | overwrites/s | refused | p50 ms | p99 ms | batches applied |
| --- | --- | --- | --- | --- | --- |
| patched out | 10 | 7 of 300 | 1,407 | 7,513 | 392 |
| present | 10 | 0 of 300 | 196 | 802 | 291 |
| patched out | 300 | 131 of 4,501 | 1,789 | 7,535 | 141 |
| present | 300 | 0 of 4,501 | 136 | 610 | 139 |

## The wrong statement

At 68ce7d5 the page said that a mutation fails as "not applied" behind batches that take over 7 s. With a batch patched to hold its names for 15 s, all 57 waiting overwrites
got "outcome unknown" after 9 s. The client's hedges start at 1 and 3 s, so the last refusal would follow its timeout. G5 allows that answer.

## Can the checks fail?

| planted defect | check | result |
| --- | --- | --- |
| A mutation with a shared reservation is acknowledged without its commit. | `verify faults --duration 1m --faults kill,pause`, threshold 2 | 10 histories `NOT_LINEARIZABLE` |
| A merged listing ignores tombstones. | the interface run | 16 violations in 29 histories |
| A merged listing uses the store's answer after the import. | the renamed snapshots | wrong in 47 of 48 subtrees |

All 121 rules of experiments/rule-removal, and both pairs, still apply and compile. They were not simulated again.

## Not checked

The simulation, power loss, backup and restore, Spark's committers, multipart uploads through the gateway, the CLI's exit status 3, rolling upgrades,
a lag of 90 s, and directories of more than about 4,500 files.
