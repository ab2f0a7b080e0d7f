# Calls waited a second or more for a silent node

**Problem.** A paused or cut-off node cost two floors of about a second each: the ping timeout of 750 ms plus two ticks of 100 ms, and the client's hedge delay. At peak, 2,700 clients
then did a TLS handshake at once, and all returned together 30 s later.

**Decision.** Clients leave on evidence about the node, not on the age of a call.

| change | why |
| --- | --- |
| Pings every 50 ms, with a timeout of 400 ms that is counted in ticks | A ping now stays in flight for 3 s, and the node only counts as down meanwhile. If it failed at 400 ms, links of 400 ms would never give the sample that extends the timeout. |
| A channel pings after 200 ms of silence, and suspects its node after 500 ms | Its calls then go to another node as first attempts, with the full queue timeout. A slow call on a node that answers pings still waits 1 s. |
| A node that reaches at most half of the nodes says so in a PONG frame, to all its connections | Heartbeats cannot show that a node is cut off from its peers alone. The flag is in the frame's call id, which older clients ignore. |
| A standby connection after 5 to 10 s of use | It doubles a lasting client's sockets, so a node allows it only below a quarter of its connection limit. |
| Failback after 15 to 30 s, and only to a node that is connected and not suspected | |
| No third connection while a handshake runs | A client cannot tell a paused node from a busy one. But two slow handshakes mean load. |

| option (none was built) | why it lost |
| --- | --- |
| Hedge every call after 200 ms | During the sequencer's election all calls on all nodes wait, so the survivors would get each twice. |
| A heartbeat timeout of 500 ms | It closes the connection, which fails batches and causes the handshakes that the standby avoids. |
| An isolated node refuses requests | An idle client learns only by a failed call, and a client with one endpoint loses service to a wrong guess. |

## Measurements

`bench failover --profile small --tls --load-factor 0.25 --failed-nodes 1`, on the sequencer's node. All processes had four shared cores and C1 only, with 80 clients. One run of each unless two are listed.

| longest read / create, ms | e9135f9c | after |
| --- | --- | --- |
| pause | 1,065 / 1,860 | 737 / 856; reads 646 in another run |
| cut | 1,081 / 2,048 | 553 / 520; reads 600 in another run |
| kill | not run | reads 248 |

No call failed. The changes were not measured apart, and the standby connection can matter only with thousands of clients. **None of this was measured at peak load.**
With four times that load, which saturated the cores, a pause took 1,035 ms for reads.

**Wrong guess.** Writes of 2 to 3 s in every phase looked like a slow recovery. They occur without a fault too, and only in deletes, of which those in shared directories wait for the store's clock. The timeline now shows deletes apart.

**The burst is not shown on real processes.** `bench isolation --tls --new-clients N` on those cores either was too light (300 in 1 s: 1.0 and 1.09 connections per client, the light clients' standbys included) or failed nearly
every call before and after (3,000 in 3 s: 2,933 and 2,729). `FailoverTest` checks the limit of two connections. 20,000 clients and 6,000 cold Hadoop writers were not run.

**Cost.** Twice the pings. A first stall of 400 to 750 ms on a node without recent slow pings now causes elections.

**`verify membership` failed once on those four cores,** with three failed calls in 148,340 and no wrong answer: a put and a batch refused after 6 s, and a listing after 9 s. Up to five nodes shared the cores, no node was demoted, and
none was wrongly taken for down at those times. That fits K49, but the earlier commit was not run for comparison.
