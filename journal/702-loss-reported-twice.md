# Two seeds reported one loss twice

ID: K1. Found by: the simulation, in seeds 100,000 to 199,999 at 4040fc5.

- **Symptom.** Seeds 160055 and 195254 failed with `OBJECT_LOST`, for the DELETE of a fallback copy.
- **Cause.** In the first, a producer wrote an empty `_SUCCESS`, and the reconciler's copy overwrote it 11 s later, at a lag of 12 s. That is K1, and the checker counted it. The producer then wrote the key twice more.
  A later rename's fallback copy read the first version from a stale replica, because all three have one ETag. Its DELETE removed the last object of a version that was already lost and replaced. The producer's last version stayed.
  In the second, the reconciler had deleted the version, 6 s after its write, before the fallback copy read it.
  Two more seeds of e336d5f, 9488 and, without faults, 3368, have the same history.
- **Fix.** None beyond K1's. The checker was left as it is, so such a seed still fails.
- **Test.** `DirectWriteLossTest.newObjectThatNoRequestShowsIsNotOverwritten` is expected to fail.
