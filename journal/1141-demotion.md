# A slow node kept its leaderships and clients

**Problem.** The only health signal was whether a ping arrived. With 400 ms links on the sequencer's node, creates that started 3 s or more after the fault had a p99 of 7.1 s, for as long as it lasted.

**Decision.** Each node votes for at most one slow node in its ping replies, and a majority demotes it. [replication.md](../docs/internals/replication.md#demotion) has the rules. Two majorities share a voter, so two nodes are never demoted,
given that a voter abstains between two votes for longer than a reply can be outdated. Nothing is stored, and safety does not depend on it.

| option (none was built) | why it lost |
| --- | --- |
| A demoted node in the topology | The slow node may lead group 0, and each node syncs a new topology, the slow disk included. |
| A node judges itself | It cannot tell its own slow links from everybody's. |
| The healthy nodes campaign at once | The slow leader still appends, so the candidate's log can fall behind during the vote, and a lost election costs 750 ms. A transfer stops the appends first. |
| Count garbage collections as slowness | They follow the load, which would move to the next node. |

## Measurements

The setup of entry 1140. The p99 in ms of the calls that started 3 s or more after the fault, as read / create / delete. One run each.

| fault | e9135f9c | after | calls were normal again from |
| --- | --- | --- | --- |
| none | 73 / 223 / 146 | 34 / 127 / 79 | |
| 400 ms links | 1,425 / 7,111 / 5,865 | 10 / 37 / 45 | 2.5 s |
| 5% of chunks held for 200 ms | not run | 14 / 33 / 23 | 2.5 s |
| paused for half of every 500 ms | not run | 10 / 23 / 19 | 1.5 s |
| 800 ms syncs, on each of three nodes | 36 / 129 / 1,073 | 12 to 32 / 33 to 105 / 32 to 66 | |

The rows without a fault come early in a run and on a noisier machine, so they flatter the others. In the 8 s without a fault there was no election.
`verify faults --faults slow-links,packet-loss,stutter,slow-disk` had 21 faults, often two at once, 63,376 checked operations and no violation. It counted only 5 demotions: two slow nodes, or saturated cores, rightly give none.

## What failed

- **Slow links took 4 s.** The demoted node asked its followers for their states, over those links, before it transferred. It now uses the answers of its last periodic check.
- **Packet loss took 4 s,** because 20 pings a second meet few losses. After one slow ping, each tick has four.
- **With slow syncs, one demotion of two stalled reads for 3.7 s,** although its elections took 17 ms. A vote is synced under SOFAJRaft's lock, and the new leader's first append could wait for that lock on a peer loop, which then held up
  the requests still addressed to the old leader. Appends now queue behind a running vote. That cause comes from reading the code; the next three demotions had no read over 111 ms. It has no test of its own.

## Not done

- A link that fails between only two nodes demotes neither.
- Older clients ignore the flag and stay on a demoted node.
- The simulation has a stutter with moved leaderships and suspecting clients, but not the votes. `SlowNodeDetectorTest` simulates those.
- K23 stays: entry 563 shows that its test contradicts the promise of a lock timeout.
