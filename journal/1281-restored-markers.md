# 1281: A deleted directory came back after a restore

**Found by** the final check (review-p 4), without a direct writer or a fault. A directory from `mkdir` was empty at a restore. The gateway later removed it with its last key, and a few lag bounds after that it was listed again.

**Cause.** The restore recorded every marker that it found as a direct writer's, also the reconciler's own. A purge leaves a direct writer's marker in the bucket when the directory went as an emptied parent.
The gateway does not remove such a directory in the first place, but without a backing prefix it asks only the entry, and the restore had left that unmarked.

| option | verdict |
| --- | --- |
| Mark the entry whenever a marker is found | Right, but a restore would then change which directories the gateway removes. |
| Treat every marker as the reconciler's own | It would delete a direct writer's marker with its attributes. |
| **Own if the directory was empty in the backup and had no adopted marker; otherwise adopted, with a marked entry** | Chosen. Only a directory that was emptied or created after the backup changes its behavior, and it stays visible. |

The markers of restored removals need no change. An undelete gives their directories new prefixes, and the reconciler marks the entry before it releases an adopted marker.

**One test had recorded the bug.** `RestoreOfHistoryTest.removalsKeepTheirPathsAndOrder` expected the marker of a directory from `mkdir` to stay beside its files. The same steps without the restore leave no marker, and it now expects that.
