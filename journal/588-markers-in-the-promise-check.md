# The promise check ignored directory markers, and two Swift runs were unexplained

**Found by** a model that reviewed the history of the tests, as K47 and K48.

**K47.** `experiments/promise-check/direct_writers.py` dropped every key that ends in `/` once the gateway began to list markers, so a deleted or renamed-away empty directory could have reappeared unnoticed.
Its model now has directories. A listed marker must be of a directory that may exist and that has no child in the listing, and an acknowledged `mkdir` must be listed until a call touches its path.

**Runs.** Two runs of `direct` on an overloaded machine had no violation. The first acknowledged no call. The second acknowledged 65 and listed 15 markers, which is a small sample. `restore` was not run, and no defect was planted.

**K48.** Both causes that entry 266 called probable were reproduced on Swift. The failed runs' own stores no longer exist. No product change followed.

- **Run 4: the final comparison read a stale replica.** `swift-outage` without its replicator pass failed again, with 61 missing objects. Each container replica was then listed, and each key on which they differed was checked with HEAD.
  Two replicas had no wrong key among those. The restarted one lacked 213 objects and listed 22 deleted ones. After one replicator pass, all three listed the same 4,627 keys.
  The 61 keys themselves were not matched against the 213. In a second such run, the replicas agreed by the end, and the comparison passed.
- **Run 5: a stale listing of a deleted marker.** Forty empty directories each got a subdirectory while one replica and the updater were down. The replica was restarted, and the subdirectories were deleted.
  After `await-converged`, HEAD found 28 of the 40 markers on a build without the HEAD check of b02883f, and all 40 on the product. An earlier try gave 26 and 40, but a call of the product's setup had timed out, so it does not count.
