# Two seeds reported one loss twice

ID: K1. Found by: the simulation, in seeds 100,000 to 199,999 at 4040fc5.

- **Symptom.** Seeds 160055 and 195254 failed with `OBJECT_LOST`, for the DELETE of a fallback copy.
- **Cause.** In the first, a producer wrote an empty `_SUCCESS`, and the reconciler's copy overwrote it 11 s later, at a lag of 12 s. That is K1, and the checker counted it. The producer then wrote the key twice more.
  A later rename's fallback copy read the first version from a stale replica, because all three have one ETag. Its DELETE removed the last object of a version that was already lost and replaced. The producer's last version stayed.
  In the second, the reconciler had deleted the version, 6 s after its write, before the fallback copy read it.
  Two more seeds of e336d5f, 9488 and, without faults, 3368, have the same history.
  In seed 42110 of 6dec016 a delete's fallback copy read a rewrite of the same bytes, and its DELETE then removed that rewrite, 6 s after the write.
- **The second report is the checker's mistake.** In seeds 9488 and 42110 it counted the DELETE at the producer's key as an unavoidable loss, and so no longer required the version anywhere.
  It then reported the DELETE of a staging object that the reconciler no longer needed, and that G8 forbids it to keep.
- **Attempt, reverted.** The checker skipped the DELETE of a staging key if an earlier removal of that version was counted. Both seeds then passed with one counted loss each, and three seeds of entry 705 still failed.
  An independent reader (a model) agreed that the old report is wrong, but found the new check less strict: it would also skip the wrong DELETE of a copy from which a listed file is read.
  The checker reads nothing from the index, and a listing does not tell two empty files apart, so it cannot see whether a file refers to the copy at that time.
- **Fix.** None beyond K1's. The checker is as it was, so such a seed still fails.
- **Test.** `DirectWriteLossTest.newObjectThatNoRequestShowsIsNotOverwritten` is expected to fail.
- **Later run.** Of seeds 0 to 99,999 at 1119d5b, only 5606, 9488 and 94412 fail. Each ends with the DELETE of a staging copy of a version that the reconciler had already deleted at its key.
