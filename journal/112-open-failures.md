# Two failed checks at 5d204d1

**Simulation.** `bin/simulate 0 60000` failed seeds 37048 and 55738. In both, the last reads got `NOT_FOUND` for a file that had just been listed.
The checker was at fault. Both have the profile `LAG_PAST_BOUND`, which ends right after those reads. `OutcomeResolver` takes a mutation with an unknown
outcome for refused unless a partition has logged its result, and a partition may do that 250 ms after the commit. With two more simulated seconds at the end of
`checkRecovery`, the reads were the same and both seeds passed. An independent review found the client histories identical and the changed test as strict, so it is adopted.
The other seeds were not rerun.

**Membership (open).** In one run of `verify membership` on an idle machine, 1 of 154,942 calls was refused with `OVERLOADED` after 7.3 s, near the last change of members.
It was an overwriting put, which overlapped at least three large batches of renames into its directory. Their consecutive reservations probably starved it. The run was not repeated.
