# 232: The CPU time of a store request

**Problem.** At 5,000 listings/s of the nightly cycle the simulator took 3.6 of the machine's 32 cores, and the index pays for each store request too.

## Parsing XML

The store client created one of the JDK's parsers for each response. `PlainXmlParser` reads the ASCII subset in which stores answer, and leaves any
other document to the JDK. A property test compares the two on damaged documents. Thread CPU time and allocation, best of 12 rounds:

| response | JDK | plain |
| --- | --- | --- |
| CopyObject, 230 bytes | 7.5 µs, 41.6 KB | 0.34 µs, 1.1 KB |
| a listing page of 1,000 keys | 1.16 ms, 1.5 MB | 0.56 ms, 1.9 MB |

At 5,000 copies a second that is only 0.04 cores of the index, but also 200 MB/s of its garbage.

## The simulator

- A response's delay runs on its network thread. It used to wake a timer thread and a worker.
- With `simulator.poll-interval`, a network thread serves its requests in batches, and their writes share one batch of the database.
  It is off by default, because a caller that waits for each response would wait for each poll. `bench nightly` sets 1 ms and three threads.
- The text of the current second, and each distinct date of a listing page, is formatted or parsed once.

These three were not measured one by one.
