# K28: Concurrent requests could exhaust a node's heap

Entry 044 admitted it, from reading. It was not reproduced on real processes.

**Cause.** One request may decode to objects that take a fifth of the heap. The limit on all requests in flight counted only their bytes, which can be twenty times fewer.

**Fix.** `BoundedRequestParser` counts the objects of a request before it decodes it, and charges them to one budget until the reply. Past 1.25 objects per 200 bytes of heap it answers `OVERLOADED`.

**Test.** `BoundedRequestParserTest.concurrentRequestsShareOneLimit`, which failed with the comparison disabled.

**Cost.** Every request of 64 bytes or more is scanned once more. That was not measured. A node with a heap of 1 GiB runs at most three of the largest batches at once.
