# A failed `get` emptied a linked file

**Found by** an independent tester (a model), as gateway 11.

**Cause.** To support `/dev/stdout`, `get` wrote through every symbolic link, and so truncated its target before the first byte had arrived.

**Fix.** A link to a regular file is resolved, and the target is replaced atomically. The names of open descriptors are still written through,
because the shell would otherwise go on writing to a file that has been replaced.

**Test.** `CommandLineIT.aFailedDownloadKeepsTheTargetOfALink`, which failed without the fix.

**Cost.** The directory of the link's target must be writable.
