# P35: await-converged succeeded after skipping directories

**Bug.** A lead of an independent tester (a model). Under a path with more than 2,000 pages of directories that only the store has, `await-converged` printed that it had skipped the rest, and exited with 0. A hidden key there went unnoticed.

**Cause.** Its search for hidden keys shared the page limit of `fsck`.

**Fix.** That search has no page limit. It already failed at its timeout.

**Test.** `HiddenKeySearchTest` found 2,000 of 2,500 keys before the fix.

**Cost.** The command lists every directory under its path, so for the root of a large bucket it fails at the timeout. Name a subdirectory, or raise `--timeout`.
