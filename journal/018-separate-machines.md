# Index nodes on machines of their own

**Why one machine is not enough.** It saturates near 23 of its 32 vCPUs, and clients and store take 8 to 10 of them (entry 016). It also has 24 GB of free disk,
and the simulator needs about 0.5 kB for each of 40 million files. Three questions remain:

1. What is the key number of five nodes of 8 cores, with 40 million files? This needs 5 index, 4 store and 6 load machines.
2. Does a night at 11,500 files/s stay level? Index, clients and store should need about 29 cores. This needs 5 index, 3 store and 3 load machines.
3. Do 9 nodes serve twice the listings and creates of 3, and what limits them? This needs 9 index, 2 store and about 10 load machines.

**Expected limit.** The sequencer gets one request per node and round, so it should stay idle. But a round's reads are divided over 4 event loops
and all peers, so the messages between nodes carry fewer reads as nodes are added.
