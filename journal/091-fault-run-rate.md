# Five million checked operations in an hour

## Problem

The fault run checked about 400 operations a second, and an hour needs 1,400. It had no batches or conditional writes, and its pruning
check could be satisfied by its own probe.

## The load

All runs were on a shared 8-core machine at load averages of 40 to 65. CPU time covers every process, start-up included.

| load | faults | checked operations | CPU for each |
| --- | --- | --- | --- |
| 96 closed-loop workers | 2 | 19,769 in 145 s | 22 ms |
| 64 closed-loop workers, first-tier JIT only | 11 clock jumps | 36,355 in 100 s | 9 ms |
| 48 workers with open-loop queries, first-tier JIT only (chosen) | 12 mixed | 276,285 in 165 s | 2.5 ms |

More workers alone cost too much: a mutation brings Raft appends, a copy, a delete and several LISTs. Also, one call in 27 goes to a client
that knows only the failed node, and blocks its thread for a second. Each subtree now gets about 50 listings and lookups a second that do
not wait for each other. They cause no branching in the search, and they see states that last only milliseconds. Most of the gain is
therefore queries: the last run had 16,281 applied mutations, 162 of them batches and 191 conditional writes.

## The pruning check

A probe now observes a prune with an `explain` that sends nothing to the store, and half of the probes do not list while they wait.
The log must then have one LIST, where it used to need two of which one was the probe's.

We expected that to expose a pruner without its LIST. It did not, in nine prunes. The request log showed why: the claim on the DELETE ends
with its own LIST a lag bound later, which is the verification that G3 asks for. The pruner's LIST matters only for an object that ListGuard
never claimed, and the fault run writes none under a tombstone. The simulation does, and finds that removal (102-rule-removal.md).
On real processes, `tombstoneStaysWhileStoreListsForeignObjectUnderIt` now does too: without the LIST, the deleted name reappears.

## Review of the search reductions

The checker gained three reductions for many writers of one path, and they were reviewed separately from their writing. Two only skip
states, and an order is accepted only after the model has given every answer, so they cannot pass a wrong history. The third gives one
content to all puts whose length no query returned, and no answer can match either the old or the new content. A conditional write could
tell them apart, so a version whose ETag is expected now counts as read. `GeneratedHistoryTest` compares that case with an exhaustive search.
The checker is as strict as before.
