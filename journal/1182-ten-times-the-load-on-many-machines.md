# 1182: The load factor on many machines

**Questions that one machine cannot answer.** How many round trips a second does the borrowed network carry without ListGuard? What do 12 index nodes cost against 3 at one load?
And which load factor do 12 nodes of 8 cores carry, and what stops them before 10?

**Smallest cluster.** 12 index machines of 8 cores, and 8 store machines and 12 generators of 4. The network limits packets per machine (018), so the store and the generators use many small machines.

## The network alone

`experiments/network-limit` sends 200-byte requests in a closed loop. Each of 12 generators loaded one index machine, all at once. The network was a user-space tunnel.

| requests in flight per machine | round trips/s per machine | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 1 | 325 to 702 | 1.4 to 3.0 | 2 to 8 |
| 128 | 29,000 to 53,000 | 2.3 to 4.2 | 4 to 12 |
| 1,024 | **55,000 to 86,000** | 6 to 12 | 33 to 371 |

At N = 10 each of 12 nodes answers about 27,000 client calls and sends 13,000 store requests a second. That leaves this network little room for peer messages.

## First runs, at dd4d679c

`bench nightly --profile production --existing-cluster` with 36 partitions, TLS and a 20 ms store, but **10 s of lag, 4 million files, no imported ones, and 40 s of measurement**. Single runs. No answer was wrong.

| nodes | N | index cores | TCP segments/s per node | result |
| --- | --- | --- | --- | --- |
| 12 | 1 | 22.2, beside a failed run's remaining work | 44,000 | First listing of 10 files: p50 14, p99 41 ms on one generator. |
| 12 | 4 | 32.8 | 66,000 to 89,000 | No dropped call. That p99 was 72 to 99 ms, and a create's 224 to 326. |
| 12 | 5, on new processes | 65 | | **A call failed** 7 s into the load. The JIT compiler took 1.6 cores of each node, which then shed calls until their timeout. |
| 12 | 6 | 25 in the preload | | **A call timed out in the preload.** One store machine was saturated, and lost a fifth of its time to its host. |
| 3 | 1, on new processes | | 97,000 | **A call failed** 8 s into the load, as at N = 5. Entry 901 had no failed call there, but its profile retries calls. |

- **A node costs about 1.5 cores before any load.** Four times the load added only half. At N = 1 the nodes sent each other 43,000 requests a second: 9,700 shard reads, 7,300 leadership checks, 6,500 row reads, 6,200 operations, 5,900 appends and 4,200 timestamp rounds.
- **Wrong guess:** that the index's CPU would end the series. At N = 4 the index machines were 45% idle. The segments include acknowledgements and the tunnel's own, and were already near the network's limit.
- The simulator spreads keys by hash, so its slowest machine limits all of it. N = 10 needs about 20 such machines.

## With 20 store machines and entry 1104's pacing, at e0eb71e7

The same shortened runs, with 30 s of lag. Started at the full rate, N = 5 and N = 10 both ended with a refused call after 7 s, as before: entry 1143's fix of the queue's order did not cure that.
So the other runs raised the listings in three steps of 25 s, with `--listing-rate`, while the writes ran at the full rate from the start. The nodes were warm from the failed runs. The table has the last step.

| 12 nodes, one run each; ranges are over the 12 generators | N = 5 | N = 10 |
| --- | --- | --- |
| creates a second, and as many deletes and listings | 25,000 | 50,000 |
| index cores, of 96 | 27 | 41 |
| first listing of 10 files, p50 / p99 ms | 15 to 31 / 57 to 133 | 29 to 62 / **171 to 1,818** |
| p99 of a create, ms | 172 to 310 | **483 to 3,080** |
| p99 of a commit, ms | **268** on one generator, and over 100 on all | **313 to 1,942** |
| dropped calls | **3,737** | **10,990** |
| change of the backlog in the three steps | -9, -2, -14% | +22, +32, -2% |
| deleted files that had reached their key | at least 90% | **17 to 34%** |
| wrong answers and failed calls | 0 | 0 |

**Neither meets the conditions.** The steps are too short to show a level backlog, and with only 4 million files N = 10 deleted most of them before their copy, so it did less work than the real load.

| a machine at N = 10, in cores | user | kernel and tunnel | idle | TCP segments/s |
| --- | --- | --- | --- | --- |
| index, of 8 (four sampled) | 1.6 to 3.3 | 1.8 to 2.9 | 1.7 to 4.1 | 148,000 to 231,000 |
| store, of 4 (two sampled) | 1.0 to 1.3 | 1.2 to 1.5 | 1.1 to 1.7 | 60,000 to 105,000 |

No sampled machine was saturated, and the tail differed tenfold between generators. The network alone has a p99 of up to 371 ms near its limit, so it may explain that tail, but we did not separate the two.
We also read the earlier segment counts wrongly as a limit: the machines sent over twice as many here.

**Next.** A run with 90 s of lag and enough files, which takes about 25 minutes; the same load on 3 and on 12 warm nodes; and why nodes that are 20% idle refuse calls in the first seconds of a load.
