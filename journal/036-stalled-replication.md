# A follower that never caught up

**Problem.** In the first run of `verify membership`, a node was restarted with SIGTERM. Five minutes later, one of its 19 replicas was
still at index 492, in the leader's term, while the others were at 1,879. The only log line was "Fail to find reader" from a snapshot
copy. Nothing was lost, but the group had no redundancy, and the rolling restart could not continue.

**Cause,** read from the source of SOFAJRaft 1.4.1's `Replicator`:

1. A probe is in flight, and the leader truncates its log past the probe's index.
2. A rejected heartbeat sends another probe, which now becomes a snapshot. The replicator's state is `Snapshot`.
3. The first probe's rejection arrives. It discards all calls in flight and closes the snapshot's reader, but leaves the state.
4. The next snapshot is skipped as already running, and the old one's reply is ignored. Heartbeats for a truncated index carry
   index 0 and succeed, so nothing ever sends another probe.

The run's log of 1 MiB makes step 1 likely, but any log size allows it.

| option | assessment |
| --- | --- |
| Patch the library. | A fork to maintain, and it covers only this path. |
| Stop and add the replicator through `ReplicatorGroup`. | Needs the node's private lock. Without it, a replicator of an ended term could be added. |
| End the term (chosen). | Costs one election, and cannot affect safety. |

Every four election timeouts, a leader looks for a follower that is behind and has had no entries, probe or snapshot since the previous
look. A slow or hung follower has a call in flight, so it does not cause elections.

`followerCatchesUpIfTheLogIsTruncatedDuringItsProbe` forces the sequence on real processes by delaying the follower's replies.
With the detector off, it fails at its timeout of 60 s.
