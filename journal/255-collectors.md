# 255: The collectors set the p99

**Problem.** At 20,000 listings/s the p99 was 170 to 270 ms while 7 of 32 vCPUs were idle.

**The generator.** Each simulated reader keeps a listing for a second, so about 300 MB survive each young collection. G1 with a pause goal of 30 ms shrank
the young generation to its minimum, and then paused for 23 to 44 ms **every 0.6 to 1.2 s**. The pause depends on the survivors and not on the generation's size, so the remedy is a huge one.

One run each of the short command of 253, on 8ce2ca1:

| generator's collector | its pauses | p50 / p99 at 5,000/s, ms | at 20,000/s | generator's cores at 20,000/s |
| --- | --- | --- | --- | --- |
| G1, 12 GiB, 30 ms goal | as above | 6.2 / 48 to 99 | 34 / 172 to 270 | 7.4 |
| parallel, 22 GiB young (**chosen**) | 32 to 55 ms, 26 s or more apart | 5.1 / 33 to 62 | 11 / 79 to 109 | 5.4 |

This corrects the measurement and is no gain of the product: real readers are separate processes, and do not pause together. Comparisons must give both builds the same options.
With G1, c5a2355 had a p99 of 57 to 84 and 606 to 786 ms in the same hour. So the suspected regression of the changes up to 8ce2ca1 is none in listings.
Their preload is slower, though: 23,000 to 29,000 creates/s against 38,000, and 34,500 with six simulator threads instead of three.

**The index nodes** collect every 2 to 3 s.

| options | the last pauses, ms |
| --- | --- |
| G1 | 18 to 31 |
| G1, `-XX:MaxTenuringThreshold=1` (**chosen**) | 11 to 21 |
| parallel, the same threshold | 8 to 16 |

What survives one collection is mostly cached, and was being copied up to 15 times. The parallel collector was rejected because its full collections stop a node.

**Also tried,** with no gain at 20,000/s: `node.threads=8` instead of 5 (p99 120 to 156 ms), and timestamp rounds of 4 ms together with six simulator threads (107 to 148).
Six partitions instead of 18 did gain: 15.0 cores against 16.2, and a p99 of 53 to 74. The default stays, because a cluster could not grow.
