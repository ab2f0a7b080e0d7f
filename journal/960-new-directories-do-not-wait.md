# A new directory does not wait

**Problem.** [Entry 520](520-new-directory-hides-a-write.md) made a mkdir in a merged directory, and the rename of a job's directory into one, return only after the store's clock had passed the cutoff of its import of earlier writes.
Every table that was already in the bucket is merged, so each job commit took 3 to 4 s. That wait bought one thing: a direct write of the next 2 s stayed hidden instead of being listed.

**Decision.** The guarantee changes. Such a write is concurrent with the call, and may be listed. It is a real object at that path, and the import's checks against deletes are unchanged, so nothing is lost and nothing deleted returns.

| option | why it lost |
| --- | --- |
| Keep the wait, and tell users to adopt. | The default stays 50 times slower for the main job. |
| Import only the objects dated before the call's earliest second. | No wait either, but it hides a write of the last 2 s before the call, which is the fault that entry 520 fixed. |

| median of three, one caller, 20 ms store, 90 s lag, 1 s clock margin, 4 cores | before | after |
| --- | --- | --- |
| mkdir in a merged table | 4,068 ms | 80 ms |
| commit into a merged table | 4,082 ms | 77 ms |

What remains is one LIST and one HEAD for the new name. The client's table of running waits, and the gateway's special call for a rename into a new parent, are gone.

**Checkers.** They changed in a commit of their own. `VersionModel` lets a write within its window after a client's mkdir show, and `verify faults` writes into its new directory after that window.
The model cannot tell in every case that a parent is authoritative, so it allows the window there too, unless the parent's own mkdir is older than the window. `newDirectoryInAnAuthoritativeOneHidesAWriteThatFollowsAtOnce` pins that case.

**A surprise.** The test of K11 (d) passed afterwards. It had relied on the 3 s wait and a lag that ended just before the import's scan. It now sets the lag of its overwrite to 0, and fails as before.
