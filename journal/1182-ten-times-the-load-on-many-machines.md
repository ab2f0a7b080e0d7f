# 1182: The load factor on many machines

**Questions that one machine cannot answer.** How many round trips a second does the borrowed network carry without ListGuard? What do 12 index nodes cost against 3 at one load?
And which load factor do 12 nodes of 8 cores carry, and what stops them before 10?

**Smallest cluster.** 12 index machines of 8 cores, and 8 store machines and 12 generators of 4. The network limits packets per machine (018), so the store and the generators use many small machines.
