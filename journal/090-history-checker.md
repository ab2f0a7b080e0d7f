# Checking histories of a namespace

## Problem

An hour under faults gives millions of calls, some with unknown outcomes. Linearizability checking is NP-complete, and the usual
remedy, one check per key, does not apply: a directory rename, a recursive delete and a listing each span many keys.

## Options

Only the last was built. The checks were written from the guarantees and the public client, not from the server's code.

| option | assessment |
| --- | --- |
| Replay in the order of the index's timestamps. | Linear, but trusts the code under test, and a lost reply has no timestamp. |
| One interval check per promise. | Cheap, but misses two listings that are each possible and together are not. |
| Search for an order, per subtree. | Exact. The workload must keep calls within a subtree, and its concurrent mutations few. |

Three things keep the search small. A call that changes nothing is ordered as soon as the model agrees with it, so readers cause no
branching. A listing is first compared by a digest that the model updates incrementally. A subtree has five writers, and one that gets
an unknown outcome stops or repeats the same call.

Five million generated operations (10,000 histories of 500, about six concurrent, one in 200 unknown) took 6.7 s of CPU in a 512 MB heap.
On 2,000 small histories with one operation moved in time, the checker agrees with an exhaustive search.

Limits: histories never have thousands of writers in one directory, which is left to `verify hot-directory`. Batches and
conditional writes were added later (091-fault-run-rate.md).

## Do the checks notice a broken server?

Each row is a patched server class and runs of at most a minute on an overloaded machine.

| removed | result |
| --- | --- |
| Every check before a prune | Found: a mkdir of a removed name failed with "already exists", and the bucket differed. |
| The sequencer's leadership confirmation | Missed in one run and found in a second. Only 12 calls had started during three outages, because closed-loop workers are blocked by then. Outages now also get up to 200 open-loop lookups a second. With those, one run missed it in its only outage, and another found it in its second. |
| Only the pruner's LIST | **Missed**, with six prunes observed. |

The request log does not say who sent a LIST, and `explain`, which observes a prune, sends the same LIST as the pruner. The first
version of the check was therefore always satisfied by its own probe. It now requires a second LIST, and half of the probes stay silent
for 12 s. That is not enough when pruning takes longer. The log does prove that the DELETE came a lag bound before the prune. A log that
names the sender would close the gap; 091-fault-run-rate.md closes it another way.

## What the runs found

Four runs on a shared 8-core machine, at load averages of 40 to 200, had 59 faults, 58,047 checked operations, 117 observed prunes and no violation.

- **A put failed when the index stalled for longer than the upload lease**, although the client still had the bytes. Nothing was lost.
  `put` now uploads once more under a new lease (`putSucceedsAfterItsUploadLeaseHasExpired`). A stream cannot, and still fails.

These were errors of the checks:

- Initial state recorded during an outage counted as an answer without a quorum.
- The bucket check expected the marker of a non-empty directory to disappear even if another producer had written it. G8 covers only our objects.
- A test expected a paged merged listing to survive the delete of a directory in it. The listing fails with `SNAPSHOT_EXPIRED`, which G6
  allows. That case now has its own test, which requires the failure.
- A test renamed to an invalid name under a missing parent and expected one of the two correct errors. The parent now exists.
- Pruning probes stopped with the workload, so slow runs observed no prune and failed as inconclusive. They now run until their prune.
- The short run in `mvn verify` checked 618 of the required 1,000 operations at a load average near 90 on 8 cores. The minimum is
  unchanged; a run that is short of it now continues for up to three minutes.

## Injecting faults without privileges

Partitions use one loopback proxy per directed link. Clock jumps, slow syncs and `ENOSPC` come from a small preloaded C library, so the
product has no fault switch. SIGKILL keeps unsynced writes, so no local fault can show that a sync is missing; `--fault-command` exists for that.

## The longest run so far

`verify faults --seed 1 --duration 18m --workers 24` at commit 0df8511, on a shared 32-vCPU machine: 91 faults, 433,139 checked
operations (1,179 with an unknown outcome), 167 observed prunes and no violation. At that rate an hour gives about 1.4 million
operations, so 5 million need more workers or an idle machine.
