# `fsck` skipped renamed directories, and stopped at a long path

**Found by** independent testers (models): the first from reading, as a lead of the tools report, and the second as gateway 12. In the simulated cluster, a rename during a run hid a missing object,
and a path of over 8,192 characters ended the run with an error.

**Cause.** Each request named its directory by path. A path that no longer existed gave an empty result, and a long one could not be parsed.

**Fix.** A request has the top of the subtree, the directory's id and the names that last led to it. The node follows the id if the names no longer match, and checks only a directory that is still under that top, for which the caller's right was checked.
The second check compares a slot's finding without its directory. A second pass over the entries finds the directories that a rename moved into the visited part. The command fails if PATH itself is gone at its end.

**What remains.** A file that is renamed into a visited directory is not checked, nor is a directory that is moved that way during both passes. The reconciler copies such files, and reports a missing source as a problem. `FsckTest.findingSurvivesTheRenameOfItsFileIntoAVisitedDirectory` is expected to fail.

**Tests.** `FsckTest.findingSurvivesTheRenameOfItsDirectory` (four renames, each at ten points of a run) and `pathAboveTheLengthLimitIsChecked`. All five cases failed without the fix.

**Cost.** The entries are read twice. The second pass sends no store request for a directory that the first has checked.
