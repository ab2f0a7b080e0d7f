# gateway 12, K35: Renames made a key too long for the store, or for any request

An independent tester (a model) found gateway 12 on real processes. After nine renames that each added a name of 1,000 bytes, a key was listed, but its delete was ignored.
K35 was a documented limit: a file whose key passes 1,024 bytes never reaches that key.

**Cause.** A rename checked only its destination, and not the paths under it. A first fix read the subtree only if the path grew by 128 characters, and refused only paths over 8,192.

**Fix.** Every rename that lengthens a path reads its subtree, and is refused if an entry's key would pass 1,024 bytes. It follows the longest paths to their end, and reads two further pages for each added byte, at least 16 and at most 256.

**What remains.** The read misses a concurrent create, the rest of a large subtree, and a merged directory's objects that have no entry. Repeated misses can still pass 8,192 characters.

- No check is exact for a merged directory. In one history a producer has just written a long key that the store does not list yet, and in another it has not.
  ListGuard sees the same. The first rename must be refused, since that object follows it, and the second must not.
- For the index, a read of the whole subtree was built and run in a simulated cluster, one page at a time. It found the long key among 300 directories, and was not kept for two reasons.
  A rename took 0.34 s of simulated time for 300 directories and 3.2 s for 3,000, so about 9,000 would exceed a client's timeout, against P15. Concurrent reads would only move that size.
  It also missed a long key that was created during the read. Excluding the writers of a subtree for that time was not built.

**Tests.** `PathLengthTest.renamePastTheKeyLimitIsRefused` and `StoreLimitsTest.keyThatARenameMakesTooLongConverges` failed without the fix. So did `renameOfASmallTreeByOneByteIsRefused` without the minimum of 16 pages.
`unlistedKeyThatARenameMakesTooLongConverges` and `renameOfALargeTreeByOneByteIsRefused` are expected to fail.
Three tests of long keys got theirs by a rename that is now refused. `FsckTest` now moves the entries itself, and `GatewayRequestsIT` renames a merged directory.

**Cost.** One more read for a lengthening rename of a file, and for a directory the pages above, one at a time; not timed. A rename that used to leave such a file readable at its staging key is refused.
