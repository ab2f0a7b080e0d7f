# Raft transport and elections

**Problem.** Failover should take about 1 s, but a loaded machine must not cause elections. With SOFAJRaft's own timers at 500 ms,
failover took 0.8 to 1.4 s (004-raft-library.md), and a leader steps down whenever a heartbeat round through several thread pools
takes 450 ms. Each group also sends its own heartbeats, 20 a second to each follower. Bolt, the library's transport, would have
needed its own port, authentication and TLS.

**Decision.** Raft messages travel over our RPC layer. SOFAJRaft sees logical peer ids, so each node can have its own address for
each peer. One ping per pair of nodes, answered on the network thread, detects failures for all groups. When a majority reports no
reachable leader, the replica with the most recent log starts an election through `TimeoutNow`. SOFAJRaft's timers stay on at 4.5 s
as a fallback. Its voting and replication code is unchanged, so a mistake in this logic can cost only time.

**Result.** experiments/replication/FailoverBenchmark.java, 19 groups under write load. The 8-core machine had a load average of
27 to 92 from other work and the benchmark ran at low priority, so these are upper bounds. It was stopped after 8 of 12 faults,
before its final check for lost writes (ReplicationIT has that check).

| fault | from detection to the last new leader (logs) | until 19 sequential writes, one per group, had committed |
| --- | --- | --- |
| kill -9 | 249, 220, 231, 299 ms | 1.7, 1.3, 2.0, 1.6 s |
| SIGSTOP (detected after 750 ms) | 156, 324 ms | 2.1, 2.4 s |

No other term ended in that run except by a transfer, nor in a run with 1 MB batches at a load average above 130.
Three new JVMs had leaders for all groups after 2.7 s at a load average of about 10. An idle node used 0.05 cores,
measured 30 s after its start.

Overload can still cause elections. Two full clusters that ran benchmarks at a load average above 100 had pings time out, and lost
about 40 and 85 terms without any injected fault. A timeout that adapts to such false suspicions has not been tried.

**What failed.**

- SOFAJRaft's `ThroughputSnapshotThrottle` charges the requested size, and the copier requests 2 GiB for a snapshot's metadata
  file. Each snapshot therefore used up a whole period's budget, and a node took over 10 s to copy a few small ones. The sender now
  passes the bytes that it really read through Guava's `RateLimiter`.
- With a small log, the leader can truncate the entries after a snapshot while a follower is still copying it. It now keeps eight
  times as much log until 20 s after the last chunk was read. These two fixes were not timed separately.
- The first leaders were whichever replicas started first, and moved 3 s later. A new group now waits for members that are starting.
- After a failed leadership transfer, SOFAJRaft announces the same term a second time. The transaction layer needs one leadership
  per term, so the replica leaves that term instead.
