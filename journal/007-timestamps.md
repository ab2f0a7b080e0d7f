# A timestamp is one number that also measures time

**Problem.** The first design's timestamp was (log index, term, counter). It is in every slot, history key and request id, and
the horizon, leases and reconciler delays also need some notion of "three minutes ago".

**Options** (reasoned).
- The triple, plus wall-clock times for retention. 20 bytes, two kinds of time, and a clock jump expires everything at once.
- Wall-clock milliseconds with a counter. One number, but after a jump forward and back it stands still until the clock catches up,
  and history would not expire meanwhile.
- Each sequencer batch advances a stored base by the leader's elapsed monotonic time, at least 65,536 and at most 5 s, and opens the
  next 65,536 values. Chosen. Only the leader that appended a batch issues from its range, so the term is not needed.

**Costs.** An idle sequencer appends four small batches a second. Cluster time stops while there is no leader, so delays only
get longer. 63 bits of nanoseconds last 292 years.
