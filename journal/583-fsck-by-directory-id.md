# `fsck` skipped renamed directories, and stopped at a long path

**Found by** independent testers (models): the first from reading, as a lead of the tools report, and the second as gateway 12. In the simulated cluster, a rename during a run hid a missing object,
and a path of over 8,192 characters ended the run with an error.

**Cause.** Each request named its directory by path. A path that no longer existed gave an empty result, and a long one could not be parsed.

**Fix.** A request has the top of the subtree, the directory's id and the names that last led to it. The node follows the id if the names no longer match, and checks only a directory that is still under that top, for which the caller's right was checked.
The second check compares a slot's finding without its directory. A second pass over the entries finds the directories that a rename moved into the visited part. The command fails if PATH itself is gone at its end.

**Renamed files (tools-b 4).** A file that was renamed into a visited directory was not checked, and one that was renamed before its second check lost its finding.
The second pass now checks every entry that was written since the start. If a second check does not repeat a file's finding, another pass looks for that file's object key at a new name, and the finding gets its second check there.

**Repeated renames (the rest of tools-b 4).** A file or directory that was renamed past the walk in two consecutive passes was not checked, and `fsck` exited with 0.
Every pass but the first now reads the entries at one pinned timestamp, so it sees each of them. The bucket and the ownership rows have no history, so a file that was copied since is a suspect, which its second check clears.
A walk at one timestamp had been rejected for that reason. With the live first pass, it affects only the entries that changed since the start.

Two more faults came from reading. A directory that was outside PATH when its page was read counted as checked. And the search for a renamed finding had no bound, so it could last as long as a client kept renaming a healthy file, which is a `stalled-copy` suspect in every pass.
That kind is no longer followed, because a rename queues the copy again. Any other is followed three times. The command then names the file and exits with 1.

Failing whenever the log of renames has one under PATH was rejected on reading: `fsck /` would never succeed on a busy cluster.
`FsckTest.findingSurvivesRenamesPastBothPasses` (a file and a directory), `findingSurvivesARenameOfItsFileInEachPass` and `directoryThatLeavesTheSubtreeDuringTheFirstPassIsChecked` failed without the fix.
The second renames its file before every read, so no second check can repeat the finding. It now expects an unconfirmed one.

**Tests.** `FsckTest.findingSurvivesTheRenameOfItsDirectory` (four renames, each at ten points of a run) and `pathAboveTheLengthLimitIsChecked`. All five cases failed without the fix. Its two renames of a file, and `findingSurvivesTheRenameOfItsFileIntoAVisitedDirectory`, failed without the second.

**Cost.** The entries are read twice. A finding of a file that is not repeated adds a pass. In a directory that the first pass has checked, later ones ask the store only about changed entries. During those passes, and for five minutes more, the nodes keep their history, as for a backup. A command that is suspended for longer then fails.
