# A real power loss

**Question.** Does an acknowledged write survive when all three replicas lose their unsynced writes at once? A power loss ends every process of a machine,
so the checker and the store need a second one. Two machines of 4 cores are the smallest cluster that answers it.

**Result.** Under `verify faults --workers 16 --fault-command ...`, the machine with all three index nodes lost power five times, 30 s apart, and restarted without
its high-water marks. There was no violation in 41,183 checked operations, of which 1,138 were applied mutations. The bucket converged and the replicas were identical.
