# 126: Thread hops and the cost of a lookup

**One caller.** A wake-up costs about 50 µs (entry 010). A timestamp round went to the control loop and back, and each batch to its own thread.
Those of a single request now start on its event loop, which removes two hops from a round and one from a batch. A node that leads the
sequencer still confirms through the control loop. Per rename, wake-ups of the batch threads and the control loop fell from 10.7 to under 7.

A mutation whose first plan was stale also no longer reads its logged result, since the commit checks for one. That saves a round trip
when a caller renames or deletes what it has just written.

**Many callers.** With 256 to 1,024 callers on a loaded 8-core machine, one run:

| per lookup | CPU | largest parts |
| --- | --- | --- |
| client | 25 to 40 µs | 80% is parking and waking the calling thread, which a blocking API cannot avoid |
| nodes | 22 to 31 µs | RocksDB 23%, Protocol Buffers 20%, the event loops themselves 17%, socket writes 13% |

That is 11 to 16 cores at 229,000 lookups/s, where 1,024 callers take 4.5 ms each, about two pacing intervals. So a round now starts as soon as it has 64 callers.
The nightly cycle has about 30 in an interval, and stays paced.

**Gain,** in the runs of entry 125. The round size cannot affect one caller, and the hops are removed only on a quiet node.

| operations per second | before | after |
| --- | --- | --- |
| `getFileStatus`, 1 caller | 2,227, 2,154, 2,705 | 3,172, 2,088, 3,560 |
| create, 1 caller | 314, 376, 383 | 365, 469, 412 |
| delete, 1 caller | 442, 533, 508 | 534, 588, 611 |
| mkdir, 1 caller | 555, 677, 592 | 548, 708, 648 |
| `getFileStatus`, 256 callers | 101,000, 121,000, 113,000 | 146,000, 151,000, 142,000 |
| `getFileStatus`, 1,024 callers | 183,000, 234,000, 231,000 | 310,000, 305,000, 289,000 |

**No gain.** RocksDB's `get` into a reused array or a direct buffer took 1.9 to 2.3 µs, against 1.9 to 2.5 µs for the present call.

**Not built.** SOFAJRaft wakes its replicators through a thread pool, which is 1 of the 17 hops of a mkdir. Running that task in the caller would
depend on the library's thread names and lock order.

**Later writes.** A read of named slots scanned the history of every write to the shard after its timestamp. During concurrent directory renames that was 8.3% of a node's
profile, and about 0.3% in the nightly cycle. It is now skipped if every slot's version is old enough. The rate was not measured apart.

**The limit of a blocking caller.** At 302,000 lookups/s, the client took 13.4 cores and the nodes about 9. Over half of the client's samples were context switches and wake-ups.
