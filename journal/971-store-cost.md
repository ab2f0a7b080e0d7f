# 971: The CPU time of the simulator and the generator

**Problem.** At the customer's load the two took 6 of 32 cores (900), and on separate machines the simulator saturated before the index (901).
The aim was half the CPU time per request for each. **It was missed:** the simulator takes a third less, and the generator as much as before.

**Method.** `experiments/store-load/StoreLoad.java` sends a file's life, 15,000 requests a second, to one process with two threads, a 20 ms latency and
5 s of lag. It ran on 4 vCPUs of a busy machine. The driver's own CPU time is the control, since its code did not change. Each cell is three consecutive 10 s rounds of one run.

| | store, µs per request | driver | ratio |
| --- | --- | --- | --- |
| RocksDB | 123, 128, 134 | 56, 56, 59 | 2.26 |
| mapped records | 87, 92, 90 | 51, 52, 56 | 1.69 |
| and less work in the S3 layer | 93, 87, 80 | 59, 57, 53 | 1.54 |
| mapped records, polls every 4 ms instead of 1 | 90, 93, 91 | 57, 58, 55 | 1.62 |
| mapped records, one thread | 72, 68, 71 | 48, 49, 53 | 1.41 |

The driver keeps only 25,000 objects alive, so RocksDB never compacted in it. The third row is about ten small changes, which were not measured one by one.

In `production` at N = 1 and 5 s of lag, on 32 idle cores, the simulator went from 2.9 to 1.9 cores and the generator from 3.2 to 3.0 (fc694e54 against b7be65d5, which also differ in the index).

## Storage

RocksDB was over a third of the profile: reads 15%, the one writing thread 11%, iterators 5% and flushes 4%. Every write, and later every cleanup, reads its key first.

| option | verdict |
| --- | --- |
| Blind writes with a merge operator, and a compaction filter for settled deletes | Not built. Neither can be written in Java, and the single writer (021) would stay. |
| Objects in the heap, with a log | Not built. At N = 5 that is 30 million objects and 15 GB for the collector. |
| An append-only log with delete records, cleaned oldest first | Not built. Objects live for 1,000 s among records that live for 100, so each would be copied about five times. |
| **Mapped segments with a live flag for each record, and sorted addresses in the heap** | A write is a memory copy under one leaf's lock. There are no delete records, so any segment can be compacted, and survivors go to segments of their own. |

By itself, on three threads, the map ran 79,000 file lives a second, of five writes each, with 2.4 million keys alive. It took 19 bytes of heap a key, and 2.6 s to reopen.
Its files peaked at 2.7 GB while compaction fell behind at that rate, and settled at 1.5 GB for 1.1 GB of records.

## What is left

After the storage change the profile was flat: sockets about 20%, signatures 10%, storage 15%, and HTTP decoding, validation and encoding the rest, in parts of 1 to 3%.
Halving that needs a second, specialized HTTP and signature path, beside the one that the gateway shares and the tests cover.

**Wrong guess:** that longer polls would save much by larger batches. They saved nothing measurable, and would have made the replies burstier, which flatters the index.
One busy thread is a fifth cheaper than two half-idle ones. The cause was not found.

## Several processes

At 7,600 requests a second, one process took 84 µs a request. Three took 195 µs, with a profiler attached and each less warmed up; forwarding was about 30% of their samples.
A request is forwarded at most once, so that cost is bounded. Listings were not: each process formatted every generated key to find its own, and a page of many
common prefixes took two rounds. Now only the digits of a key change between hashes, and there is one round. CPU time of all shards, in one process, in two alternating runs:

| ms for one page | 1 shard | 8 shards, before | after |
| --- | --- | --- | --- |
| a table's 227 prefixes | 0.3 to 0.4 | 23.4, 20.8 | 6.3, 6.8 |
| 1,000 generated files | 1.4 to 1.6 | 11.7, 9.3 | 5.8, 6.4 |

Placing keys by directory would end the fan-out, but all staging keys are in one directory. The growth of throughput with machines has not been measured.

## The generator

With TLS at 4,500 calls a second it took 107 µs a call. The generator's own code, with the digests, names and histograms, was under a tenth of the profile. The rest is
the Java client that the benchmark must use: sending and receiving on sockets about 22%, TLS 11%, the store's HTTP client and signatures about 15%, and the client's calls and futures.
No change to the generator can halve that without bypassing the client, or sharing connections between clients. It needs fewer or cheaper requests in the client itself.
