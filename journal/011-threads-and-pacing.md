# Threads and pacing

**Problem.** At 5,000 listings/s the index used 12.8 cores, listing p99 was 120 to 305 ms, and no Java method had more than 2% of the profile.
Every timestamp and log batch passed through the worker pool, behind the reconciler's scans. Each figure below is from one run on 32 vCPUs
unless it says otherwise. Runs of the same build differed by up to 13%.

| change | measure | before | after |
| --- | --- | --- | --- |
| Together: requests stay on their event loop, threads for rounds and batches, pacing, a header cache, the follower's term in its request | creates/s in one directory | 44,000 | 59,800 |
| Huge pages for the heap and for `malloc` | the same | 59,800 | 69,100 and 77,900 |
| Together: a timer wheel for client timeouts, no lock in the generator's catalog, longer pacing intervals, low-priority compaction | lookups/s reached of 20,000 | 7,900 | 20,000 |
| A cheaper simulator, store client and reconciler (entry 072) | p99 of small listings at 10,000/s | 111 ms | 29 ms |

The changes in one row were not measured apart, except pacing (`experiments/ordering/unpaced.patch`, on a later build):

| creates in one directory | paced | unpaced |
| --- | --- | --- |
| index cores at 10,000/s | 4.9 | 12.2 |
| p50 / p99 at 10,000/s | 12.3 / 27 ms | 3.1 / 15 ms |
| highest rate | 142,000/s | 120,400/s |

Pacing is a real trade: it frees 7 cores for 9 ms. It also holds 64 closed-loop writers to about 6,000 calls/s. We keep it because the main job is short of CPU.

**Against `baseline`,** alternating, with the short command of docs/performance.md at 5,000 listings/s: p99 of small listings 37 and 40 ms
against 21 to 25 ms, and 2,100 and 2,600 copies/s against 5,600 to 5,800. The third baseline run timed out while its host was contended.
The baseline was not run at higher rates, so this gives no ratio of capacities. That machine was faster than the one of the first table.

**Wrong guesses.**
- A feed of changed directories would save listings their validation messages. The profile put those at 0.8% of the sender, so it was not built.
- Pauses of a second were syncs or compactions. Timers around both showed at most 92 ms. The load generator had a 723 ms collection when its heap
  grew from 3 to 8 GiB, so full-size runs now pre-touch their heaps.
- A lookup p99 of 18 s was the index. Listings were far quicker in the same run, and the lag went away with the generator's locks.

**Distance from the roofline** (entry 010): a create takes 112 µs of index CPU at the highest rate, 2.0 times its limit. Through Hadoop, a lone lookup takes
0.46 ms (2.3 times) and a lone directory rename 3.3 ms (3.9 times). A lone append still passes through about seven threads, most of them SOFAJRaft's.

**The full profile failed** at 10,000 listings/s: store requests had a p99 of 12 s, copies fell to 2,870/s, and the oldest due work was 236 s old.
