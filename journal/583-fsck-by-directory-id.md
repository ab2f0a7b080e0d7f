# `fsck` skipped renamed directories, and stopped at a long path

**Found by** independent testers (models): the first from reading, as a lead of the tools report, and the second as gateway 12. In the simulated cluster, a rename during a run hid a missing object,
and a path of over 8,192 characters ended the run with an error.

**Cause.** Each request named its directory by path. A path that no longer existed gave an empty result, and a long one could not be parsed.

**Fix.** A request has the top of the subtree, the directory's id and the names that last led to it. The node follows the id if the names no longer match, and checks only a directory that is still under that top, for which the caller's right was checked.
The second check compares a slot's finding without its directory. A second pass over the entries finds the directories that a rename moved into the visited part. The command fails if PATH itself is gone at its end.

**Renamed files (tools-b 4).** A file that was renamed into a visited directory was not checked, and one that was renamed before its second check lost its finding.
The second pass now checks every entry that was written since the start. If a second check does not repeat a file's finding, another pass looks for that file's object key at a new name, and the finding gets its second check there.

**What remains.** A file or directory that is renamed past the walk in two consecutive passes is not checked. The reconciler copies such files, and reports a missing source as a problem. `FsckTest.findingSurvivesARenameOfItsFileInEachPass` is expected to fail.
A walk at one timestamp was rejected on reading: the bucket and the ownership rows have no history, so every file that was copied since would be a suspect.

**Tests.** `FsckTest.findingSurvivesTheRenameOfItsDirectory` (four renames, each at ten points of a run) and `pathAboveTheLengthLimitIsChecked`. All five cases failed without the fix. Its two renames of a file, and `findingSurvivesTheRenameOfItsFileIntoAVisitedDirectory`, failed without the second.

**Cost.** The entries are read twice. A finding of a file that is not repeated adds a pass. In a directory that the first pass has checked, later ones ask the store only about changed entries.
