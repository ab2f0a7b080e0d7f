# Two seeds reported one loss twice

ID: K1. Found by: the simulation, in seeds 100,000 to 199,999 at 4040fc5.

- **Symptom.** Seeds 160055 and 195254 failed with `OBJECT_LOST`, for the DELETE of a fallback copy.
- **Cause.** In the first, a producer wrote an empty `_SUCCESS`, and the reconciler's copy overwrote it 11 s later, at a lag of 12 s. That is K1, and the checker counted it. The producer then wrote the key twice more.
  A later rename's fallback copy read the first version from a stale replica, because all three have one ETag. Its DELETE removed the last object of a version that was already lost and replaced. The producer's last version stayed.
  In the second, the reconciler had deleted the version, 6 s after its write, before the fallback copy read it.
  Two more seeds of e336d5f, 9488 and, without faults, 3368, have the same history.
  In seed 42110 of 6dec016 a delete's fallback copy read a rewrite of the same bytes, and its DELETE then removed that rewrite, 6 s after the write.
- **The checker was wrong.** In seeds 9488 and 42110 it had counted the DELETE at the producer's key as an unavoidable loss, and so no longer required the version anywhere.
  It then reported the DELETE of a staging object to which no file refers, although it fails a run that leaves such an object. Deleting the copy and keeping it both failed.
- **Fix.** The DELETE of a staging key is no second violation if an earlier removal of the same version was counted as unavoidable. The conditions for that count are unchanged, and the loss itself is K1.
  With only this change, both seeds passed with one counted loss each. Seeds 5984, 70406 and 71816 of entry 705, which also end in the DELETE of a fallback copy, still failed.
- **Test.** `DirectWriteLossTest.newObjectThatNoRequestShowsIsNotOverwritten` is expected to fail.
