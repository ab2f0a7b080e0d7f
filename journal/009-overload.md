# The first runs at full client counts collapsed

All runs were on one 32-vCPU virtual machine with 10 to 19% steal time. Each figure is from one run.

**Symptom 1: 3,500 to 4,000 creates/s took 21 cores** during the preload, with 6,000 writers. A profile of an index node put about
30% of its samples in three kernel functions that wake threads, and no Java method above 3%. Each of six processes had sized every
pool for 32 cores, so nearly every message woke an idle thread. With `-XX:ActiveProcessorCount=4` everywhere, 80,000 files took 8 s.
The launcher now divides a host's cores between its nodes, and the shared event loops stop at 8. Together with the changes below, the
last preload phase (400,000 files) went from 60 s to 36 s. Their separate gains were not measured.

**Symptom 2: with two clusters on the machine, one failed and the other's load generator hung.** The generator had about 18,600
connections to the index for its 8,000 clients, so most had hedged a request to a second and a third node. The hedge delay was a
fixed second: once latency passed it, the load tripled. The delay is now at least four times the client's last latency.

With 2,048 store connections that also passed the limit of 20,000 descriptors. Netty reports a socket that it cannot create on its
global executor, where the store client changed state that belongs to an event loop. That is the likely cause of the hang; it was
found by reading and not reproduced. The failure is now handled on the loop.

**Wrong guess.** "index-2 is still running after SIGKILL" suggested a stalled disk. The process was asleep with no signal pending.
Without a free descriptor, the JDK probably could not read `/proc` to signal it.

**Symptom 3: a committed directory did not converge for 15 minutes.** About 2,048 names per large directory remained: the tasks
written before the split, still in shard 0 with the delay for `_temporary` paths. The walk after a rename now deletes them. A few
hundred other tasks still waited, probably those for the markers of the empty `_temporary` directories.

**Next.** With both fixes, an index node still spends about 15% on waking threads, 10% applying rows and 14% in point reads. Untried:
a minimum interval between a busy partition's batches, caching shard headers (a listing of a split directory reads 18), and one
validation message per node instead of one per shard.
