# 256: Clients that send a write to its partition's leader (not adopted)

**Problem.** Two thirds of all creates and deletes are forwarded to another node, 6,400 to 6,600 a second in the nightly cycle.

**Built.** `experiments/rpc/client-routing.patch`, which applies to 993239b and is enabled by `-Dlistguard.routing=true`. A resolve, and a write that its node had to forward,
return the leader of each shard of the directory. The client hashes the name and uses that node.

One run each of the short command of 253, with `--writers 4500`. **The host took 26 to 27% as steal time,** so only the counts are reliable.

| at 5,000 listings/s | without | with |
| --- | --- | --- |
| forwarded writes a second | about 6,400, in other runs | 1,015 |
| peer read requests per client read | 0.57 | 0.45 |
| index cores | 12.3 | 11.6 |
| client cores | 3.4 | 3.7 |

**Decision.** It stays out. It may save 5% of the index's CPU, but each writer then needs a connection to every node instead of one.
The customer's 6,000 workers would hold 180,000 connections to 30 nodes.

**A wasted run.** The first showed no change in forwarded writes, because the benchmark pins each of its clients to two nodes.

## Also inconclusive on that host

Five client loops instead of three, with the reconciler's threads at a lower priority, had a p99 at 20,000/s of 195 to 261 ms against 618 to 963, and of 201 to 287 against 287 to 373.
Steal time was 6 against 7%, and 11 against 26%. It deserves a run on a quiet host, since replica reads have moved work from the peer loops to the client loops.
