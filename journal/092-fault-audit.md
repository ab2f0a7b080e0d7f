# Do the faults take effect?

A fault that does nothing passes every check. So the injected disk and clock faults were compared with the nodes' logs, in two runs of about a minute.

| fault | evidence |
| --- | --- |
| `full-disk` | Both targets logged "No space left on device". |
| `clock-jump` | Log lines are dated a day earlier and a day later. |
| `corrupt-file` | **None.** It had picked RocksDB's `OPTIONS` file, and the node started normally. It now picks a log, table or manifest, and the next target refused to start with a checksum mismatch. |
| `slow-disk`, `torn-log` | Not confirmed; no log line was found for either. [Entry 093](093-promise-check.md) settles both. |

Limits that remain:

- The run checks answers during a fault and recovery after it, but not that calls are answered meanwhile.
- `long-pause` lasts at most 21 s, which is shorter than the history retention and a claim's later attempts. Only the simulation pauses for longer.
- `FaultsCommandIT` runs for one minute with 6 of the 25 faults, to fit the build's time limit.
