# A final copy switches 42 s sooner

**Problem.** `production` allows the backlog to rise by 3% after a warm-up of 300 s, and it rose by 4.0% (entry 1085). A file stayed in the backlog for about 370 s, so the pipeline was still filling (entry 1013).
The longest step was the claim of its copy: a request window of 15 s, the longest request of 30 s, the lag bound of 90 s and 1 s of clock margin.

## Options

| option | saves | verdict |
| --- | --- | --- |
| A shorter copy delay | up to 90 s | No. The LIST before the copy must show the direct writes that preceded the create. |
| A shorter grace for the staging object | up to 90 s | No. A reader that opened the file before the switch may rely on it after a delete. |
| Scans at the due time, in place of every 11 s | 11 s (computed) | Not built. It is too little, and makes every batch smaller. |
| End any acknowledged claim a lag bound after its reply | 42 s | No, as in entry 1013. A proxy may have repeated the request, and a repeated DELETE could hit the key's next object. |
| **End only a copy early, and only by its switch** | 42 s | Built, as `FinalCopies`. |

Entry 1013 assumed that the early end needs the new assumption that no copy of a request is under way. It does not, because the two waits can overlap.
The store applies no request after the deadline and the longest request, which is 46 s after the claim. It shows the acknowledged one 90 s after the reply. The switch waits for the later of the two, and no longer for their sum.

What remains is that the store may then still alternate between two versions of a repeated request. That is harmless if they are equal, so the copy's ETag must be its source's, which excludes SSE-KMS.
The key also stays owned, by the entry, so nothing takes the store's answer for current.

| a claim keeps the full delay if | reason |
| --- | --- |
| any request of the node was retried while its batch ran | The entry would record the date of only one version. |
| its directory came from the store | A direct write shortly after the copy is found before the switch, as before. |
| its source is at a natural key, or it is copied in parts | Not needed for the main job. |
| any file of its row has changed | The copy must be deleted, and that needs the store's current answer. The row is rewritten once. |

## Result

`STEADY_RATE=400 experiments/reconciler-cost/run.sh`, one deterministic run each.

| | before | after |
| --- | --- | --- |
| backlog after 300 s of load, in seconds of load | 461 | 476 |
| mean backlog in the next 600 s | 506 | 467 |
| rise in those 600 s | 2.0% | **0.2%** |

That model has smaller jobs than `production`, whose rise was twice its own.

## Checks

`FinalCopyTest` fails for each of the five removals in `experiments/rule-removal/final-copies.txt`. Sixty seeds of the simulation had 28 early switches, and 18 claims that had to wait.

**What failed.** 150 seeds did not notice the removal of `final-copy-visible`. The simulation checked the lag bound only where a key loses its owner, and a switch keeps it.
`PruningMonitor` now checks each switch too, and seed 54 then fails. Its first version looked for COPY requests, which the log has as PUTs, and so could not fail.
