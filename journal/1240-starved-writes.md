# A load that started at its full rate had a call refused after 7 s

**Problem.** `bench nightly --profile production` on new processes ended with "The node is short of CPU" at N = 1 on three 8-core machines, and at N = 5 and 10 on twelve (1182). The nodes carried those rates when they came in steps.

**Cause.** The time gave the call's type: a read retries until 8.9 s, but a mutation failed at its first refusal, after 6 s. A log of each limiter, twice a second, with all processes on four cores, showed the rest. One line, with the threads saturated at 33 of 34 ticks:

| type | completed in 0.5 s | mean latency, ms | limit | queued |
| --- | --- | --- | --- | --- |
| lookups | 1,441 | 160 | 2,024 | 0 |
| mutations | 62 | 1,047 | 64 | 336 |

Each type may run as many requests as it completed in the last half second. That bounds a latency only if the type causes it. A write passes through about five times as many queues as a read, and the reads and the JIT compiler filled them.
So the writes' latency stayed above 0.5 s however few ran, and their limit fell to its minimum.

## Changes

`ColdStartTest` simulates one thread with 6,000 reads and 1,500 writes a second, of 500 jobs, for 20 s. The table counts the refused writes of 30,000. No read was refused.

| | 35% too little CPU for 10 s | every task delayed by 150 ms |
| --- | --- | --- |
| before | 16,400 | 28,257 |
| 1. every second start goes to an overdue request, alone | 16,259 | 28,053 |
| 2. writes use the reads' free permits, and reads shrink while writes wait longer, alone | 108 | 0 |
| both | 0 | 0 |

Change 1 matters because turns by cost put the whole delay on the lanes that happen to be longest: the slowest write took 8.2 s without it and 6.1 s with it.

Three more changes have tests that fail without them, but no figure of their own:

3. A hedge comes in a new lane, so it overtook the first attempts and doubled their work. It is now refused while they wait longer than it may.
4. A small mutation that timed out in a queue has one more attempt, on another node. If that starts late, its outcome can be unknown where it used to be "not applied".
5. Writes that have waited 0.5 s get twice their limit, for loads with few reads. `bench directories` at 230 and 450 tasks a second on four cores passed with and without it, so it has shown no gain on processes.

| real processes, started at the full rate | before | after |
| --- | --- | --- |
| N = 0.3, 2,000 clients, all on four shared cores | both runs failed, one with a refusal and one with a timeout | both runs passed, with changes 1 and 2 |
| N = 1 on three 8-core machines | refused after 8 s | no failed call, with changes 1 to 4 and other work |

| option (none was built) | why it lost |
| --- | --- |
| A fixed target of 2 s for writes | Writes alone would then reach it under overload, above the 1.5 s after which locks expire (014). |
| One limit for all types | Writes that wait for an election would fill it and block the reads. |

**Cost.** Beside writes that wait for seconds, reads with a latency over 125 ms now wait too.

**Wrong guesses.** Shedding cannot start that early, and reconnections were not needed to reproduce it.

**The dropped calls of `bench failover` were something else.** A delete that finds no committed job counts as dropped, and `--files 100000` leaves too few. In a later run, all 508 dropped calls were such deletes. The run with 4,943 was not repeated.

## Not solved

- N = 5 and N = 10 were not started cold again.
- N = 3 on one 32-core machine, with changes 1 to 4, ended after 9 s with a call that timed out. A queued call would have been refused after 6 s, so this is probably another cause. Entry 1241 has one candidate.
