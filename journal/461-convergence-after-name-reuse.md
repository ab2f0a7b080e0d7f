# `await-converged` succeeded beside renamed-away files

**Found by** three independent testers (models), as overlay 6 and operator 5. After `mv /table /archive` and `put /table/new`,
`await-converged /table` exited with 0 while the bucket had the old and the new files under `table/`.

**Cause.** The copies are queued under `/archive`. Only the task of the tombstone named `/table`, and the new entry replaced that tombstone.

| option | result |
| --- | --- |
| Record the source prefix in the rename's task | Not exact. A second rename rewrites the task without reading it, and a subdirectory can leave the renamed tree. |
| Read the files of all pending tasks in the cluster | Exact, but each poll would read every file of every uncommitted job. |
| Compare the ownership rows under the path with its entries (chosen) | Exact for any sequence of calls, and proportional to the subtree. |

Only the last was built. `DisplacedObjectFinder` runs once no other work is pending. It stops after 250,000 keys or at the first displaced one, and the command
continues at that key, so no request grows with the subtree.

**Test.** `BacklogCountTest.convergenceWaitsForObjectsThatWereRenamedAway`, for a file, nested files and both kinds of marker. All five cases failed without the fix.

**Cost.** `await-converged` of a path other than `/` reads one ownership row and one slot for each file under it. The command of an earlier release does not ask for the search.
