# simulation 3: The fallback copy of a removed version stayed

**Bug.** Found by seed 99311 of the simulation. It was not run on real processes.
A version of `a/c/f` got a fallback copy at its directory's rename. A producer overwrote the key, and the renamed file was deleted. The new file was then renamed, and could not be copied. The fallback copy was still in the bucket at the end. No listing was wrong.

**Cause.** `FallbackRetention` kept a copy while a file at another path owned its source key, until a delete of that key was verified. A version that a producer has replaced gets no DELETE, so the copy stayed for as long as the next owner did.

**Fix.** A claim that ends because its object was replaced deletes the rows of that version's fallback copies. A renamed version's copy without a row is not kept.

**Rejected on paper.** Accepting an unverified tombstone as the end of the version. A directory that is deleted as empty retains one for a file that was renamed out of it, and that file still needs its copy.

**Tests.** `FallbackCopyTest.copyOfAReplacedVersionIsDeletedWhileAnotherFileOwnsItsKey` failed before the fix. `SimulationTest` also replays the seed, but the other fixes of entry 610 change its timing.

**Cost.** One index read when a claim ends that way, and one for each check of a kept copy.
