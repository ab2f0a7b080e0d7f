# A crash lost the audit lines of answered requests

**ID:** K32. **Found by** a model that read the manual.

**Cause.** A reply did not wait for its line, which was queued in memory and never synced.

**Fix.** The reply follows a sync of the line. Concurrent requests share a sync. A disk error is written to the node's log and does not fail the request, which has already been applied.

**Test.** `RequestRecorderTest` checks that all lines of a batch are in the file at its reply. It cannot observe the sync itself.

**Cost.** Each rename, delete and overwrite waits for one more sync, on the node that answers it. Not measured.
