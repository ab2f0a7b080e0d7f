# The promise check ignored directory markers, and two Swift runs stay unexplained

**Found by** a model that reviewed the history of the tests, as K47 and K48.

**K47.** `experiments/promise-check/direct_writers.py` dropped every key that ends in `/` once the gateway began to list markers, so a deleted or renamed-away empty directory could have reappeared unnoticed.
Its model now has directories. A listed marker must be of a directory that may exist and that has no child in the listing, and an acknowledged `mkdir` must be listed until a call touches its path.

**Runs.** Two runs of `direct` on an overloaded machine had no violation. The first acknowledged no call. The second acknowledged 65 and listed 15 markers, which is a small sample. `restore` was not run, and no defect was planted.

**K48.** Not investigated further, and Swift was not run again. The causes in entry 266 remain probable, and are not confirmed.
