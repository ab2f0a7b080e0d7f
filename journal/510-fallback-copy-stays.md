# simulation 3: The fallback copy of a removed version stayed

**Bug.** Open. Found by seed 99311 of the simulation. It was not run on real processes.
A version of `a/c/f` got a fallback copy at its directory's rename, and was later removed. Another file from that key was then renamed, and its copy was reported as impossible. The fallback copy was still in the bucket at the end. No listing was wrong.

**Cause,** inferred from the request log. `FallbackRetention` keeps a copy while a file at another path owns its source key, until a delete of that key is verified. The blocked file owns the key for as long as its problem lasts.

**Fix.** None was tried.

**Test.** `SimulationTest.fallbackCopyOfARemovedVersionIsDeletedWhileItsKeyHasAProblem` replays the seed, and is expected to fail. A change of the protocol's timing can make the seed miss the bug, and the test then needs a fixed scenario.
