# 1102: One follower confirms a timestamp

**Problem.** A timestamp request that carries no follower's term makes the sequencer's leader ask its followers. It asked both, although one completes a quorum of three.
That was 800 requests a second on three nodes, where it concerns only the leader's own callers, and 7,300 on twelve.

| option | verdict |
| --- | --- |
| A lease | A clock fault would bring a deleted file back (950). |
| Count a follower's next timestamp request as its confirmation | It must prove that the follower read its term after the callers arrived, which takes two of its rounds. |
| Relay every request through a member | As many messages, and a paused member stalls the nodes behind it. |
| **Ask the followers of the last quorum, and the others after a failure or up to 5 ms** | Chosen (`QuorumPoller`). A poll after a quiet interval asks all at once. |
| **At most four polls in flight, and further callers share the next** | Chosen. It needs no timer of its own, and a caller waits at most 5 ms for its poll to start. |

| `CallMix`, term requests per call | both followers | one follower | and shared polls |
| --- | --- | --- | --- |
| 12 nodes, 1,500 reads a second | 1.62 | 0.91 | not run |
| 12 nodes, 27,000 calls a second | 0.96 | not run | 0.33 |
| 3 nodes, 27,000 calls a second | 0.037 | not run | 0.020 |

In the short `production` runs of entry 1103, the control, ping and peer loops together fell from 0.87 to 0.96 cores to at most 0.82 to 0.89. That build also sent log entries from the peer loop.

**The cost:** when the asked follower pauses, the reads of the leader and of nodes outside the group wait up to 5 ms, once.
On 12 nodes a read takes 0.92 timestamp requests, 0.91 term requests and 0.06 shard requests, which are at most 1.9 round trips in sequence. We counted messages, and did not repeat entry 950's runs with a delay.
