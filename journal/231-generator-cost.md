# 231: The load generator's CPU time

**Problem.** On one 32-core machine the clients and the store compete with the index. At 5,000 listings/s the generator took 4.0 cores, and woke
threads 25,000 times a second to pass calls from arrival threads to event loops and on to workers.

## Changes

| change | reason |
| --- | --- |
| Each event loop draws its own Poisson arrivals, for its own clients, whose store sockets are on that loop too. | A call involves no other thread. A sum of Poisson processes is one itself. |
| The loops poll once a millisecond (`--poll-interval`). | One wake-up serves a batch. The old arrival threads also slept for at least 1 ms. |
| The cursor advances through runs of decoded names. | It stored a reference for each entry, which costs a write barrier. |
| A path keeps its text, and lease renewals use the timer wheel. | Each call split and joined its path several times, and each upload took the timer queue's lock twice. |
| Clearing one path from a listing cache is a lookup. | It scanned the cache, twice for each pair of listings. |

The workload, the clients' connections and caches, and the checks are unchanged. Latency still runs from the scheduled start, so the polls add to it.

## Measurements

Single runs on 32 vCPUs, with about 10% noise:

| | client cores at 5,000 listings/s | store cores | p99 at 15,000/s |
| --- | --- | --- | --- |
| before | 4.02 | 3.58 | 104 ms |
| with the first of these changes | 3.82 | 3.71 | 93 ms |

The difference is within the noise, and the changes were not measured one by one.

Two attempts at the cost per entry were not kept, and their timings were not recorded: `experiments/listing-load/wide-multiply-digest.patch`
hashes 16 bytes per step, and `grouped-hex-stores.patch` decodes adjacent hexadecimal fields with one store.
