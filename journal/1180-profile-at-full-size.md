# 1180: The profile of the nightly cycle at full size

**Question for a machine of its own.** `production` takes 10.8 index cores with 40 million files and 6.4 with 600,000 (entry 1085). Which code takes the difference? And what does `partitions` spend its 18 cores on?

**Method.** `experiments/request-cost/sweep.py` at e9135f9c, on a virtual machine with 32 AMD EPYC vCPUs: the full preload and warm-up, then steps of 50 s. No answer was wrong.

**The premise was wrong.** The same code took **6.8** index cores here, and 10.8 in entry 1085. The generator and the store also took a quarter to a third less, so most of the difference is the machine, and not the index's size.
Two virtual machines of one type differ by more than any change that we have made, so only runs on one machine can be compared. The profiler itself adds 0.9 cores.

| running cores of three nodes | 5,000 listings/s | queued for a core | wake-ups/s | 30,000 listings/s, profiled |
| --- | --- | --- | --- | --- |
| client loops | 2.04 | 0.1 | 1,800 | 7.02 |
| workers | 1.01 | 0.6 | 4,800 | 1.12 |
| SOFAJRaft and the log | 1.05 | 1.3 | 12,500 | 1.21 |
| batches | 0.54 | 0.2 | 1,100 | 0.64 |
| peer loops | 0.53 | 0.5 | 4,800 | 0.63 |
| the store's client | 0.50 | 0.2 | 1,600 | 0.75 |
| control, bulk and pings | 0.51 | 0.5 | 4,900 | 0.55 |
| garbage collection | 0.25 | 0.0 | 200 | 0.51 |
| all threads | 6.78 | 3.9 | 35,500 | 13.13 |

- The client loops spend 45% in sending and receiving with TLS, and 7% in RocksDB. No other frame has over 2.5%.
- Context switches and the wake-up of other threads are 14% of all samples.
- At 30,000 listings/s the p99 was 450 ms. The generator's eight loops ran 6.6 cores then, so it got more threads. That is no gain of the index.

| other runs on that machine, at 5 s lag | index cores | result |
| --- | --- | --- |
| `partitions`, 300,000 files, profiled | 18.0 | 53,678 dropped calls |
| `bench directories --task-rate 700`, a third of the required rate | 14.5 | p99 59 to 63 ms; 98 rows, 21 store requests and 78 peer messages per task |
