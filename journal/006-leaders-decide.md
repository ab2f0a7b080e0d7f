# Leaders decide, and logs hold plain row writes

**Problem.** The first design put namespace operations in the Raft log and ran them in each replica's state machine. With
renames, splits, imports and reconciler hand-offs, each operation would exist twice: as a single-shard command and as a
two-phase transaction.

**Options** (reasoned; only the chosen one was built).
- Commands in the log. Small entries, and batches can be pipelined. But all three replicas pay for every RocksDB read, every
  rule must stay deterministic across versions, and each operation is written twice.
- Conditions and writes, planned by the node that took the request. The leader checks the conditions and replicates row writes.
  The same plan runs as one append or as a two-phase commit. Chosen. Its costs: larger log entries, a read before a delete or
  rename, and one batch in flight per partition, because the next batch is evaluated on the rows that the last one left.

**What followed from it.**
- *No read before a create.* The first attempt assumes that the name is free and plans at the node's latest timestamp. Only a
  conflict or a refusal takes a fresh timestamp.
- *The term registry from the start.* It took about 30 lines, and it replaced the leader discovery that routing needed anyway.
- *Undo history instead of versioned keys.* With the version in the key, each create's "is the name free?" is a seek that no
  bloom filter helps. With a current table and a history table it is a point lookup, "what changed since V" is one range scan,
  and expiry is one range delete. The observation rule and the listing cache both use that scan.
- *A split copies only current slots.* The first design also copied old versions and logged results. Old versions can stay in
  shard 0, which serves reads from before the split. A result is logged in the shard that the name had at the request id's
  timestamp, so it never moves; a request that straddles a split pays for one two-phase commit.
- *A handle instead of a chain.* Clients were to send every name, id and timestamp on the path. The server has to resolve the path
  anyway to check permissions, so the client sends the parent's id and a token.
- *Readers resolve instead of overlaying.* A reader that finds a committed transaction's lock waits one append for its resolution,
  which is normally already in flight. That removed a second read path over prepared writes.
- *The move list is not stored.* A failed path check only causes a new plan, so "unknown" may be answered as "moved". A new
  sequencer leader starts with an empty list, and nodes resolve their paths again.

**Wrong guess.** The handle first held only the id and the resolution timestamp, to be compared with the versions of the entries on
the path. A mkdir logs its result before its timestamp exists, so the handle that it returned was older than its own entry. Each
rename now gives the directory a random token, and the handle holds their sum along the path.

**Check.** `TransactionPropertiesTest` moves entries between two splitting directories under crashes, pauses, deposed leaders and
lost messages: 200 of 200 seeds passed.
