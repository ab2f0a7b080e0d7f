# What a takeover waits for

Three gaps were found by reading.

**The wait came from the new cluster's settings.** `BackupIT` relied on that: its old cluster had a grace of 2 minutes and its new one 5 s. The
ownership object now holds the owner's terms, and a node trusts a verification no longer than the object says, and only once that version is a lag bound old.

| where to record them | why it lost |
| --- | --- |
| In the key, or in a second object | Every check of the bucket expects one ownership object. |
| In user metadata | A listing would not show a change, so each check would need a HEAD. |

Terms only grow, since a node with the longer value may be cut off when another lowers it. They are copied to the index and to the new object before the old object is deleted.

**Requests were signed beyond the wait.** Capping a claim's deadline would keep a large copy from ever finishing. So each request is capped when it is signed,
at the store's clock before the verification plus its lifetime. Parts are not capped, as they change nothing visible. A completion has a body, which a store may
read after the deadline, so the restore aborts the uploads that it can attribute. Aborting all would fail the jobs of direct producers.

**A deleted object was not noticed.** Rewriting it at once would undo takeovers, because a lagging listing can show neither cluster's object. The owner waits for a second empty
listing a lag bound later. That opened another gap: a replaced owner would return once its successor's object was deleted, so the replacement is now stored.
A cluster that has seen an owner waits long enough for the rewrite.

## What remains

- A cluster that first starts within about four lag bounds of the deletion sees no owner and takes the bucket. Closing that would delay every new cluster's reconciler as long.
- An empty object says nothing about its owner's grace. The restore assumes the larger of its own and the default, and the longest deadline of a single copy.
  Waiting for the longest possible deadline would add an hour to each such restore. The same holds for an hour after an upgrade, whose new object does not cover requests of the old version.
- A batch delete of staging objects whose body takes longer than the whole wait can still apply. It names only objects that were released, so it can hit a file that a client
  deleted or renamed after the backup, or a duplicate in lost+found, but not an unchanged file: the restore prefers the copy to its source. Single DELETEs would add one request per file to the 2.01.
- A completion that slow, for a file that the backup does not have, creates an object that nobody owns. It is conditional, so it overwrites only on a store that ignores conditions.
