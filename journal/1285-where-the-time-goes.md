# 1285: Where the time goes at the end of 0.2.0

**Method.** One run of `bench nightly --profile production` at b330f6b3 on 32 vCPUs. Builds and unit tests used up to four of them during its preload and warm-up, and a checker two during its measurement. All conditions were met, and none of 4.5 million listings was wrong.

| | entry 1185, on a faster machine | now | required | limit |
| --- | --- | --- | --- | --- |
| index cores | 5.15 | **7.50** | 5 | 1.3 |
| generator and store cores, as a measure of the machine | 4.1 | 6.2 | | |
| index cores for each of those | 1.25 | 1.21 | | |
| row writes / log bytes per file | 1.3 / 741 | 1.4 / 763 | 3 / 800 | 200 bytes |
| allocated kB per file | 269 | 275 | | |
| first listing of 10 files, p50 / p99 ms | 4.5 / 13 | 6.3 / 39 | p99 100 | 1.2 |
| commit into an authoritative parent | 17 / 34 | 19 / 61 | p99 100 | |
| commit into a merged parent | 44 / 70 | 55 / 136 | p99 250 | 21 |
| rise of the backlog | 0.7% | 0.2% | 3% | |

Against the generator and the store, the index gained 3%, where entry 1211's own gains add up to 6%. All nodes ran on one machine, so there is no tail between machines; entry 1282 has that.

## Against the last release

```sh
bin/listguard bench nightly --profile production --max-lag 5s --files 600000 --imported-files 200000 --warm-up 20s --duration 20s --listing-rate 5000,30000
```

| three alternating runs on 32 quiet vCPUs; 591756b7's first waited 57 s for its host | 591756b7 | 05fc6cf9 |
| --- | --- | --- |
| index cores at 5,000 listings/s | 9.75, 9.93, 9.66 | 5.56, 5.99, 5.53 |
| p99 of a commit into a merged parent, ms | 4,063, 3,080, 3,080 | 61, 52, 57 |
| p99 of a create | 106, 105, 104 | 117, 116, 116 |
| index cores at 30,000 | 15.0, 14.9, 15.6 | 12.0, 11.8, 12.1 |
| p99 of a first listing of 100,000 files at that rate | 1,524, 1,303, 864 | 236, 152, 291 |
| p99 of a create at that rate | 1,405, 1,075, 641 | **277**, 189, **252** |
| runs within every latency limit at that rate | 0 | **0.** The second missed a commit's by 1 ms, and a cold listing's. |

So 0.2.0 takes 43% less CPU at the reference load, and its batches cost a create 11 ms.

## Three times the load, and small directories

Both are of 964a2575 on 32 quiet vCPUs. docs/performance.md has the command of `partitions`.

```sh
bin/listguard bench nightly --profile production --load-factor 3 --max-lag 5s --files 500000 --imported-files 100000 --no-preload-wait --warm-up 30s --duration 25s --listing-rate 1000,3000,5000
```

| two runs, at 15,000 creates and deletes a second | 3,000 listings/s | 9,000 | 15,000 |
| --- | --- | --- | --- |
| index cores | 13.0, 12.9 | 13.5, 13.2 | 14.2, 14.2 |
| p99 of a create, ms | 315, 241 | 390, 394 | 711, 912 |
| p99 of a commit | 248, 100 | 173, 166 | 281, 241 |

No call was dropped. Against 5.6 cores at N = 1 on another such machine, a further file costs about 860 µs with its reads, where 300 are required. So the cost per file hardly falls with the load. An earlier run that started at the full rate ended with a timeout.

One run of `partitions` took 14.3 cores, where entry 1180 had 18, and its listings, creates and commits met their limits. It dropped 22,523 deletes and 2,073 changes of directories, and its backlog rose by 42%. We did not examine whether those deletes lacked files.

## What stands in the way of 2.6 cores

Entries 1202 and 1210 have the profiles. Of about 6 cores, the client loops take 2.1, the workers 1.1, SOFAJRaft 0.95, the peer loops 0.7, the store's client 0.7 and the batches 0.5.
The profile is flat: no method of the reconciler has 0.3%. The cost is per message: 30,000 calls a second on 8,000 TLS connections, 15,000 store requests, and log entries of 1.8 ms each. Ten more kinds of pacing gained nothing (1211).
A smaller cost needs fewer messages, such as several workers on one connection, or a cheaper log than SOFAJRaft's.
