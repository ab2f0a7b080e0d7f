# A stream created its deleted directory again

**Found by** the simulation, in 2 of 30,000 seeds. A batch deleted a directory and renamed a file onto its name. Once that file was gone too, a write with an old handle created the directories again.

**Cause.** A guard (entry 310) recognized the removal of an ancestor by its tombstone, or by a renamed directory in its slot. A batch writes only a slot's last state, which here was a file. Entry 324 made streams depend on guards, and so let the simulation reach them.

**Fix.** A directory whose slot next holds another entry, or a file's tombstone, counts as moved.

**Test.** `MutationGuardTest.ancestorThatABatchReplacedByAFileCounts`, which failed without the fix.

**Cost.** None.
