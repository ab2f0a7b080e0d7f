# Sequential writers are paced at 16 ms

**Problem.** On a busy node a create or delete waits up to 64 ms for its batch. A caller that waits for each reply therefore makes 15 a second, and its wait makes no batch larger.
The changing directories of `partitions` need [41 ms a change](1131-bursts.md) in a burst, so they would drop calls on any machine.

| option | verdict |
| --- | --- |
| The client says that it is sequential. | Each change of that benchmark comes from another client, and so may those of a real pipeline. |
| 32 ms for all | It doubles the entries of `production`, and a create with its upload still takes two periods. |
| Start a batch for any directory that the last batch wrote. | Independent arrivals of 20 a second would nearly always qualify. |
| **A score for each unsplit directory** | Built, as `SequentialWriters`. |

An operation that arrives within 50 ms of its directory's last reply adds 1, and a later one subtracts 4. A fifth concurrent operation resets the score. From 32 on, the partition starts a batch 16 ms after its last, so it has at most 62 a second for this reason.

`SequentialWritersTest` counts batches in the simulation, over 10 s in which pacing alone allows 156. A writer that needs 12 ms between a reply and its next call gets over 468. Poisson arrivals of 20 a second, and 200 a second at even intervals, stay paced.

**Not shown on real processes.** A burst of `partitions` is also short of CPU time, and a writer whose calls are more than 50 ms apart for that reason is not recognized.
