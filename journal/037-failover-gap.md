# The wait after a node fails

**Problem.** The loss of any node may delay a call by 2 s at most, and the goal is 1 s. `bench failover` reports the longest latency of any
call. The longest interval without a completed call would miss an outage of one partition.

**Where the time goes.** After SIGKILL, the logs show new leaders about 130 ms after the first failed ping, of which 100 ms is the wait for
the next tick. A faster tick could save at most that, so elections are unchanged. Three longer waits were changed:

| wait | how it was found | change |
| --- | --- | --- |
| A dead coordinator's locks last 1.5 s or more, and a new leader starts that time again. | From the code, after one write took 1.5 s. | A prepare names its coordinator. A partition aborts it while that node misses pings. The sequencer still decides, so a false suspicion costs a retry. |
| Each connection to a silent node waits for its own heartbeat timeout of 1 s. | From the code. | New calls to a node that missed its ping fail at once. |
| A restarted JVM got six groups back within 1.5 s, stalled, and calls took 3.8 s. | Measured. | The transfers are spread over 6 s, the sequencer's last. |

**Result.** One run each, with 60 listings and 40 creates a second, on a shared 8-core machine at load averages near 40. The figures are the
longest read and write in milliseconds, the sequencer's node first. No call failed. The JVMs used only the first JIT tier. An earlier run at the
`small` profile's full rates was overloaded without any fault: reads waited 2.9 s.

| fault | before | after |
| --- | --- | --- |
| none | 145 / 257 | 281 / 418 |
| SIGKILL | 386 / 1481, 272 / 467, 328 / 415 | 565 / 986, 1311 / 2331, 1053 / 1126 |
| the return after SIGKILL | 651 / 914, 2462 / 3752, 1130 / 509 | 1761 / 1373, 414 / 1610, 201 / 402 |
| SIGSTOP | | 1908 / 1826, 1060 / 2059, 1052 / 1528 |
| SIGTERM | | 181 / 642, 1020 / 1023, 664 / 1232 |

These runs do not show a gain, and two of the three SIGKILL figures are worse. The other load on the machine varied, so they do not
show a loss either. The changes were not timed separately. The target has to be measured at peak load on a machine that runs nothing else.
