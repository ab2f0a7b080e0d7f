# An expired object stayed listed

**Problem.** A lifecycle rule deletes objects of an imported directory. Their entries stayed, and each read waited 122 s, because a client cannot tell a deleted object from lag.

**Decision.** The index can tell. After a 404 at a file's own key the client sends `check_missing_object`. The absence counts if the entry, or the date of a single-part object,
is older than the lag bound, and LIST and HEAD miss it too. Otherwise the node sends no store request, and the client waits as before. The removal is the import's second check, a lag bound later.

| option | why it lost |
| --- | --- |
| A shorter client timeout | It fails reads of new files within the lag bound. |
| Remove only the file that was read | A job over an expired partition would fail once for each file. So the first find checks the directory, at one LIST for 1,000 entries and one HEAD for each missing one. |
| Import the directory again | That also lists its hidden direct writes, which is an operator's decision. |
| Scan every directory periodically | At least 2 million LISTs for each pass over 2 billion objects. Not built, so a directory that nobody reads keeps its entries until `fsck --repair`. |

A file that the reconciler copied was only reported, since lag past the bound can deceive both checks. It is now removed if its copy is older than the retention of tombstones (6 hours),
which is the lag that the design covers elsewhere. A lifecycle rule counts in days.

**What remains.** A read of a missing staging object, or of the old key of a renamed file without a fallback copy, still waits for the store's timeout.
