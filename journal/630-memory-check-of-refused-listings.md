# A test no longer checked that refused listings release their memory

Found by a model that reviewed the changed tests.

**Cause.** When oversized merged directories became listable (entry 523), the test of their refusal was replaced. Its successor retries `OVERLOADED` on random nodes and reads too few times to fill one.

**Fix.** `ListingServiceTest.fullReadsAboveTheKeyLimitReleaseTheirMemory` abandons ten full reads on one node, without retries. With a `MergedReader` that keeps the share of a failed read, it fails with `OVERLOADED`. The product had no leak.
