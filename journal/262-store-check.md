# 262: Checking a store, and the demo on a real one

**Problem.** The guarantees assume behavior that stores differ in, and only scripts outside the product had tested it.

**Decision.** `StoreCheck` uses the product's own S3 client, so it also tests our signatures and parsers against the store. It is the contract test too: a second suite would repeat every probe.
A probe is a failure if the index could lose or misreport a client's file, and a warning if only direct writers, odd names or cost are affected.

- A listing that is wrong and one that lags look alike, so the order is polled until the lag bound. That makes a failure slow, which is why `cluster start` omits the probe.
- The check of a new cluster is in `cluster start`, not in the node. A node with an empty disk may be a replacement, and must not wait for a store's probes. 265 changes that.

**Found.** SeaweedFS 4.18 lists `a/b` before `a +%20&<` and `a-` in a recursive listing. MinIO and Swift pass.

**The demo** writes one object into each of the 2,270 directories that the simulator generates for it, and no longer requires a wrong answer from the direct reader.
On Swift, with one of three container replicas stopped for 25 s, it checked 586 listings with no violation, and converged in 28 s. The direct reader ran before the replica stopped and got no wrong listing,
so this run does not show that Swift's listings were stale. `RetainedTombstoneTest` covers that case in simulation.
