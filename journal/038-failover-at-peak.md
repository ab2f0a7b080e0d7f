# Failover at peak load

**Problem.** At 10,000 listings/s with 8,000 clients, a killed node delayed a lookup by 2.1 s and a create by 2.4 s. The target is 2 s.

**Where the time goes.** `bench failover --profile small` ran on 2 cores with temporary log lines and counters, 400 listings a second, 260 clients and
only the first JIT tier. These are milliseconds after the first failed ping, for the last group, over six kills:

| campaign starts | leader elected | term registered |
| --- | --- | --- |
| 61 to 127 | 116 to 211 | 186 to 404 |

The slowest calls took 0.4 to 2.4 s, so most of a long gap comes after the elections. They are unchanged. Four causes were removed:

| cause | evidence | change |
| --- | --- | --- |
| The listener shared a loop with requests, and Netty 4.2's epoll transport accepts one connection per iteration. At peak, each survivor gets 1,300 at once. | On a saturated cluster, calls waited up to 1.8 s for a handshake. A test with 100 waiting connections saw one accepted before the loop's next task. | A thread that only accepts. |
| A client tried the dead node first until a call had succeeded elsewhere. | 658 refused connections for about 90 affected clients. | It moves on at the first refusal. |
| A new sequencer leader reported every earlier move as unknown, which invalidated all cached paths and leases, and failed the path check of each waiting write. | Path reads went from 800 to 1,600 in the next second, and 27 writes were planned again. | The sequencer's state holds its last 32 moves. |
| A new partition leader waited 250 ms before it aborted the dead coordinator's transactions. | From the code. | It does so when it has registered. |

**Wrong guesses.** Raising the listener's `maxMessagesPerRead` changed nothing, because the accept loop continues only if the new descriptor
equals 1. A new leader was expected to wait in the worker pool, but that took at most 35 ms here.

**Result.** One run of each build, with the longest read and write in milliseconds. All include entry 014's shared poll. No call failed.

| build | no fault | first kill | second | third | refused connections |
| --- | --- | --- | --- | --- | --- |
| before | 263 / 334 | 550 / 1039 | 714 / 1033 | 1161 / 1405 | 794 |
| the last two changes | 305 / 710 | 422 / 465 | 1763 / 2365 | 1450 / 1416 | 939 |
| all four | 373 / 412 | 465 / 479 | 868 / 1038 | 1512 / 1608 | 338 |

These runs show no gain in the gap beyond their noise. At the third kill, both survivors had restarted less than a minute before.
The first three causes grow with the clients and the load, so their effect has to be measured at peak.

## At peak

In a short run at 10,000 listings/s on 32 vCPUs, the survivors' connections were reset 320 ms after the killed node's threads had ended, presumably because the kernel
frees a process's memory before its sockets. The elections took 45 to 95 ms more. The rest of a gap of 1.0 s went into the backlog and 2,700 new connections.

**Wrong guess.** The failure deoptimizes hot methods, and for a second the compiler took 4 to 6 cores in a survivor and in the generator. We expected that to be the gap.
With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` it took 1.3 to 2 cores in the survivor, but the slowest listing was 1.02 s against 1.07.

**The slowest delete,** 1.8 to 2.2 s, included the workload's own wait for a job's readers, which is over a second. `delete_call` now times the call alone.
