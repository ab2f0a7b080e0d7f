# Open failures at 5d204d1

**Simulation.** `bin/simulate 0 60000` failed seeds 37048 and 55738. In 55738, a read got `NOT_FOUND` for a file that the model has.
All of these seeds passed at 7a8d3ed, but any change of the code or the workload changes what a seed does.

**Membership.** In one run of `verify membership` on an idle machine, 1 of 154,942 calls was refused with `OVERLOADED` after 7.3 s, near the last change of members.
It was an overwriting put. That workload now includes large batches, whose reservations are a suspect. The run was not repeated.
