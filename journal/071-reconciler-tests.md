# 071. What the reconciler's tests found

`ReconcilerPropertiesTest` runs random mutations on the simulated cluster with crashes, pauses, and lost and late store
requests. It found two faults, and no lost file or reappearing path.

- A directory kept its marker when its first child was a directory, created or renamed in, because only files queued a task in the parent (4 of 25 seeds).
- A false lag alarm (1 of 300 seeds). By reasoning, a paused node compared the store with a claim that another node had resolved; the alarm now reads the claim again.

Each safeguard was removed in a scratch copy, to see that a test fails:

| removed | failures |
| --- | --- |
| the deadline on deletes | 3 of 20 seeds, one with lost data |
| waiting for a claim to settle | 20 of 20 |
| the pruner's checks | 10 of 20 |
| cycle breaking | the swapped-directories test |
| holds | 0 of 20, probably because the copy delay is about as long as a small import. A test without that delay now fails. |

## First runs on real processes

Three index nodes with 2 GiB heaps and one store at 2 s lag, on 8 shared cores at a load average of 70 to 180. The
times are upper bounds and say nothing about the target rates. The request counts include the staging sweep.

| files in one directory | rename until converged | last delete until pruned | LIST and DELETE requests for the deletes |
| --- | --- | --- | --- |
| 20,000 | 56 s | 29 s | 116 + 25, or one per 141 tombstones |
| 99,979 | 153 s | 23 s | 350 + 118, or one per 213 |

Writing took longer than the temporary delay of 20 s, so 29% and 23% of the files were copied twice. In the second
run 492 creates failed, those inspected by timing out on the node that Java Flight Recorder was attached to, and 21 of them were not applied.
