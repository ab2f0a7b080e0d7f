# 254: One pacing rule, and the client's deadline

## Pacing

**Problem.** A node was either quiet or busy, by its rate over the last 100 ms (011). That had three faults:

- The threshold of 1,500 writes a second was per node, so adding nodes switched the pacing off.
- A busy node waited the whole 16 ms even when every closed-loop caller was already waiting.
- After a stall the rate was low, so the node ran unpaced just when its queue was longest.

| rule | verdict |
| --- | --- |
| An interval proportional to the rate | By arithmetic: 25 ms at 2,500 writes/s would hold one sequential caller to 316 a second. |
| An interval that grows with the cube of the rate | It spares one caller, but holds 64 to about 2,350 a second. |
| An interval that grows with CPU utilization | It would let the index fill any machine before it economizes. |
| **Wait while callers keep arriving,** for an idle timeout that grows with the number of concurrent callers | Chosen, and the only one built. |

Open-loop arrivals do not stop, so they get the whole delay, which could thus double to 32 ms. Closed-loop callers stop arriving, and wait 3 ms more at most.

| one run each of the short command of 253 | two modes | one rule |
| --- | --- | --- |
| index cores at 5,000 / 20,000 listings/s | 15.6 / 16.5 | 15.5 / 15.8 |
| p50 of a small first listing at 20,000/s, ms | 9.4 | 6.3 |
| p99 of the size classes at 20,000/s, ms | 76 to 93 | 72 to 106 |

Append requests at 5,000/s fell from 2,400 a second, in an earlier run, to 1,870. **We expected half.** Foreground two-phase commits bypass the pacing, and the sequencer has none.
The CPU gain is within the noise. The clear gain is at a hot directory's split, and the cost is its median create, which rose from 15 to 25 ms (252).
Closed-loop callers through Hadoop have not been measured again.

## Deadlines

`MutationCall` had three constants that had to fit the client's default timeout. Each request already said how long it may wait: two thirds of its client's remaining time.
Conflicts are now retried for that long, and a reservation is renewed for that long. Twice that, as before, failed the test of a stalled batch's reservation.
`LeaderCall` still has its own two timeouts.

## Not measured again

Deferred prepares, reservations, hedged writes and peer batching are unchanged, and so are the limiters.
