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

That first version was weaker than the decision, as an independent reader (a model) found. It gave every mkdir the window, and relied on an ancestor's own interval to hide the write in an authoritative parent. But any rename or delete under the same top-level name, even a refused one, ended that interval.
Now each directory's interval stores its window. It is 0 under a directory that a client created over a window earlier, until an import, or a rename or delete at or above that ancestor that may have been applied.
`VersionModelTest` pins these limits, and its four cases with an unrelated or refused call fail on the first version. The stricter rule found no product fault; [entry 961](961-directory-modes.md#the-checker) has the seeds.

**A surprise.** The test of K11 (d) passed afterwards. It had relied on the 3 s wait and a lag that ended just before the import's scan. It now sets the lag of its overwrite to 0, and fails as before.
