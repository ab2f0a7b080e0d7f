# core-c 6: A renamed file had the attributes of a later write

**Bug.** Found by an independent tester (a model). A client renamed a producer's file, and the producer wrote the same bytes with other metadata at the old key. HeadObject of the new key showed the later metadata until the file's copy.
In a simulated cluster the copy kept that metadata too, if HEAD showed the later write and LIST did not.

**Cause.** Both identified the version by its ETag alone.

**Fix.** A client reads the attributes of a file that is still at its old key from its fallback copy, if it has one. The copy to the new key fails if its HEAD shows a version from after the rename and the file has a fallback copy, which the next attempt reads.

**Regression.** Seeds 7445 and 10601 then failed. If the same bytes were written again within L before the rename, the fallback copy can hold the version before that, and a client read its attributes.
The index now gives no such copy for a read of attributes once LIST shows the later version. `FallbackCopyTest.renamedFileShowsTheAttributesOfAnEarlierWriteThatItsFallbackCopyMissed` failed before that.

**What remains.** A file without a fallback copy takes the later attributes, since the earlier are gone. Tags and ACLs have no date, so a store that shows them before HEAD does can still mix two versions. Older clients read the old key.

**Tests.** `FallbackCopyTest.renamedFileShowsNoAttributeOfALaterWriteOfItsBytes` and `copyTakesNoAttributeOfALaterWriteThatOnlyHeadShows` failed before the fix.

**Cost.** One index request and one LIST for each read of such a file's attributes.
