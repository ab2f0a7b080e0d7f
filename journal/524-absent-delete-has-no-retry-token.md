# A delayed attempt of a delete that had found nothing undid later writes

**Found by** an independent tester (a model), from reading, and then reproduced in the simulated cluster.

**Symptom.** An SDK's retry deleted an absent key and got 204. The first attempt then reached a gateway, and deleted a later put of that key, or hid a later direct write.

**Cause.** Only an applied mutation recorded its retry token, and the request that hides unlisted versions carried none.

**Fix.** That request carries the token. It changes nothing if the token is applied, and applies it if it finds no file. A delete that is ignored because its key is a directory still records none.

**Tests.** Both cases of `RepeatedDeleteTest` failed without the fix.

**Cost.** One more read and one more commit for an SDK's delete of an absent key. It was not timed.
