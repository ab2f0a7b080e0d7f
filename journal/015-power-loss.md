# A real power loss

**Question.** Does an acknowledged write survive when all three replicas lose their unsynced writes at once? A power loss ends every process of a machine,
so the checker and the store need a second one. Two machines of 4 cores are the smallest cluster that answers it.
