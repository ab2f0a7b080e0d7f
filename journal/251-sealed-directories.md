# 251: Sealed directories

Every read asks a partition's leader, although most reads are of committed output that never changes again.

**Design.** `experiments/sealed-directories/sealed-directories.patch`, which applies to 172817c.

- A leader seals a shard that has been read twice and not written for 250 ms, while no transaction is prepared in it.
- The next writer first commits a revocation through the sequencer, which reaches every node with its timestamps, as a move does.
- So at a timestamp with no revocation since the seal, a cached listing is current, and any replica that has applied the seal can answer a lookup. No clock is involved.
- A revoked directory is not sealed again for 10 s, so one that keeps changing costs its writers one sequencer commit in that time.
- The first attempt of a file's delete or rename is planned from the node's own replica, since the commit checks the slot's version anyway.

**Result.** No gain, by the method of 250: 15.7 index cores with and without it, and a p99 of 360 ms against 104 at 15,000 listings/s, in one run each.

**Why.** All reads together cost 2.3 cores on top of the writes (250), and a read still needs its client's request, its reply and a timestamp.
Reads of one node already share their messages to each peer, so removing some of them removes few wake-ups. The worse p99 was not explained.

**Not measured:** peer messages per read, the cost to a writer, and separate machines, where a hop costs a round trip and the design should pay most.
The patch has a property test, but has not had a long simulation or fault run. The shared read index (253) removes the same messages without a cost to writers, and was chosen instead.
