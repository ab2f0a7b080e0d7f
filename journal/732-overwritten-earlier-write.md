# K11 (d): An earlier write that is overwritten before its import is not listed

It was a lead of an independent tester (a model). Both cases below were run in a simulated cluster, with a lag of 8 s.
In each, a producer writes a key, a client creates its directory before the store lists it, and the producer overwrites the key after that call has returned.

| the import's LIST shows | result | test in `AdjacentDirectWriteTest` |
| --- | --- | --- |
| the first version | The file is listed, and follows the overwrite when the import checks it again. | `importedEarlierWriteFollowsADirectOverwrite` |
| the second version | The file is not listed. The object stays in the bucket. | `earlierWriteThatIsOverwrittenBeforeItsImportIsListed`, expected to fail |

**The first case is right.** The file has an entry, so P28 applies and not P25: the entry follows a direct overwrite. Keeping the first ETag would leave a listed file that cannot be read.
That is all that `VersionModel.mayHaveEarlierVersion` allows. It needs a direct version of the same key from before the creation that may still have that key, so a name without one must stay hidden as before.

**The second has no exact fix.** A store with lag L may show neither version until L after the first write, and the second from then on.

| history | before the creation | after its return, within L of the first write | right answer |
| --- | --- | --- | --- |
| 1 | version 1 | version 2 | listed (P24) |
| 2 | nothing | version 2 | hidden (P25) |

Every LIST and HEAD then has the same answer in both. Only a versioned bucket keeps a trace of version 1, and ListGuard must not need one (P114).
An earlier or repeated LIST would find version 1 on some stores, and not on that one.
