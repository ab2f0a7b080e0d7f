# The deterministic simulation

Tests on real processes cover few schedules and cannot replay one. The simulation runs the real services and clients on one
thread, and reuses the simulated cluster of the server's tests and the history checker. Timings are from an overloaded 8-core machine.

| version | result |
| --- | --- |
| Uniformly random calls | 247 of 3,532 calls in 20 seeds changed anything; half were rejected. |
| Calls steered by a guess of the namespace | 80 seeds did not end in 100 s. The checker's search is exponential in the unknown outcomes that could have succeeded. |
| Unknown outcomes replaced by the index's logged results | The checker left the top of the profile. The check is also stricter. |
| Up to 16 calls per client and round | Removing the commit's path check, or a read's wait for writes, went unnoticed in 30 seeds. |
| Up to 120 calls, fewer lost messages, and mutations of keys that were just listed | Those removals fail in 5 and 12 seeds. 10,064 of 48,991 calls in 100 seeds are acknowledged mutations. |

A seed covers about 200 simulated seconds. 100 seeds took 116 CPU seconds, JIT compilation included, and the profile is flat.
`SimulationTest` took 41 s with two processors. With the races of [102](102-rule-removal.md) in every second seed,
4,000 seeds took 486 CPU seconds, and the 300 of `SimulationTest` took 54 s.

Wrong guesses:

- Linearizability does not cover a stream's binding to its parent, because a commit into a new directory at the same path is
  a valid put. That needed its own check.
- A deposed leader stepped down within a second, about when its peers first time out. An isolated one now lasts for up to 30 s.
- Two early failures were the simulation's own. A restart ended a node's isolation during a recorded outage, and the pruning check
  expected a lag bound after a foreign object's direct delete, which ListGuard cannot know of.
- The first rule table showed every removal failing within two seeds. The unpatched code failed too, after a change to the
  shared pruning checker. The script now has a control row.
