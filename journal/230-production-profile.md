# 230: The production profile

**Problem.** The key number came from a run without TLS, on a store with no latency, with 5 million files that all fit the nodes' caches, and with a
timeout of 50 s and three attempts per write. `conditions_met` checked no backlog, although it rose in all three published runs.

## Decisions

| question | choice | what lost |
| --- | --- | --- |
| How to judge a backlog | The rise of a least-squares line over the run, relative to the mean. | First against last sample: a job of 100,000 files moves the count by 3%. A separate count of tombstones: it scans the index, and the backlog includes them. |
| How to judge a rate | At least 99% of the expected count, less four standard deviations. | A fixed percentage: 12,000 cold listings have a deviation of 0.9%. |
| A run that options shortened | It fails `index_size`, `duration` or `workload`, and still prints the other conditions. | Refusing the options: short runs with TLS and store latency are useful. |
| The p99 of cold listings | One per size. | One for all sizes up to 10,000 files: 84% of the directories have at most 100 files, and would hide most of the slow ones. |
| When to import | From the start, beside the preload and its wait. | After them, which adds a lag bound and the whole import. |
| Where to count peer requests | At the receiving port, where one wrapper covers Raft too. | In `PeerChannels`, which Raft does not use. |

The wait after the preload took 261 s in one run, of which about 136 s verify copies. It is unchanged: ending it early would move that work into the warm-up of `one-machine`.

## Delaying the peers

The proxy of `verify faults` sleeps between a read and its write. Bytes that arrive meanwhile wait for two sleeps, and Java 17 rounds a sleep to
milliseconds. That suits a fault test, but not a figure "at 5 ms". `DelayProxy` keeps reading and gives each chunk a timer.

At 5,000 listings/s with TLS and `--peer-delay 5ms`, on 32 vCPUs, it took 0.92 cores and 12,000 wake-ups a second, and the machine had 10 idle cores.
It runs in the load generator, so that process's collections also stall the nodes' traffic. That can only make a latency worse.
