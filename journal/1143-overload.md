# Three times the capacity left 35% of the goodput

**Problem.** `bench overload` lists merged directories. With one store thread on four cores, 600 calls in flight gave a capacity of 0: listings took 14.6 s on average at the node, while its queues were empty and the store's thread was busy.

**Cause 1: the queue was in the store.** The limiter admits without bound while the node's threads are idle, so that a slow store blocks no cached listing. A saturated store leaves them idle. Every listing and both its hedges were sent,
a sent request cannot be cancelled, and each answer came after its caller had left.

`StoreQueue` now limits the LISTs of listings to as many as the store answered in the last half second, and sheds as a lane does. The same run then had a capacity of 115 a second.

| option (none was built) | why it lost |
| --- | --- |
| Treat a slow store as saturated threads | An outage of the store would block cached listings. |
| A limit by the ratio of latency to its minimum | Nodes share the store, so each would learn the others' queue as the minimum, and they would raise it in turn. |

Its cost: a store whose LISTs take 0.5 s or more gets only 64 at once from a node's listings, and at least 32 new ones a second.

**Cause 2: shed calls return.** They come back 4 to 9 s later at twice the capacity, also after the overload has ended. They kept the threads busy, so first attempts were shed again. Retries are now refused while a queue sheds, and afterwards use only spare capacity.

**Cause 3: light jobs starved each other.** Cold clusters failed calls exactly 8 s into a load: 6 s in one node's queue and 2 s in the next. Thousands of clients that have each sent one request all have the same position in the fair order,
and a binary heap serves equal keys nearly last in, first out. With 9,000 such calls at 1.4 times the capacity, a simulated node lost 406. Ordered by deadline it loses none, and a retry goes first.
The first guess had been shedding, which cannot start that early.

## Measurements

`bench overload --full --duration 27s` on 32 quiet cores, three alternating runs. 76e3ba54 has the store queue, and retries that use only spare capacity but are not yet refused during shedding.

| | e9135f9c | 76e3ba54 |
| --- | --- | --- |
| capacity per second | 1,902; 1,515; 1,966 | 2,086; 1,765; 1,879 |
| goodput | 47%; 43%; 40% | 82%; 99%; 96% |
| failed calls in the next 9 s, at half the capacity | 8,557; 6,962; 8,924 | 107; 37; 84 |
| recovery | none in 9 s | 7.9; 7.4; 6.9 s |

Goodput falls to 70 to 85% once shedding has begun, so a run of a minute would probably miss the 90%. The later changes for causes 2 and 3 were not measured there. One run of them on four cores recovered at once,
but its capacity had been measured on cold JVMs and was far too low, so it proves little.

## Greedy jobs: causes, but no fix

One run of `bench isolation --full --duration 8s` on 32 quiet cores, with collector logs.

| job | others' listing / create p99 ms | cause |
| --- | --- | --- |
| large merged listings | 81 / 57 | Every node pauses for about 40 ms every 300 ms. About 65 MB survive each collection, which matches the 350 bytes per child that `MergedReader` holds for two listings. Admission cannot help; encoding each page as it arrives would. |
| lookups | 70 / 66 | The generator paused for 53 ms, as it ran without ZGC. No node paused for over 19 ms. |
| creates | 12 / 29 | The generator paused for 64 ms. |

## Mutations

A batch now has a caller, shared with its resent copies, and its LISTs stop when all have left. Adoptions and imports go on, since other calls share them. Lookups' store requests are neither queued nor cancelled.
