# K3: A failed fallback copy was not repeated

**Bug.** A lead of two independent testers (models). One lost 6 of 12 renamed files whose copies outlasted their request window. In a simulated cluster, each of these lost a renamed file whose producer then reused the old key:

- The copy expired, or met a cached 404.
- The LIST of the renamed directory failed.
- A producer had overwritten the file long before the rename, but its entry still had the old ETag, so the copy got a 412. Another tester then showed that on real processes (core-c 3).

**Cause.** Each copy had one attempt, and its result was ignored.

**Fix.** `FallbackCopier` repeats a copy until its row exists, with backoff, before the reply and after it.

| result | next step |
| --- | --- |
| transient failure, or a conflict of the claim | Repeat it. |
| expired | Repeat it with twice the window, up to eightfold. |
| 404 | Repeat it until the source is a lag bound old. |
| 412 | Copy the listed version if the rename covers it. If LIST shows no other, repeat it until the rename is a lag bound old. |
| any other refusal | Give up. |

A failed visit of a directory is repeated too. An entry follows the overwrite that a fallback copy has preserved, as it does one that the store shows.

**What remains.** The rename is committed before its copies, so it still succeeds at its timeout. A key that is reused before a repeated copy succeeds loses its file.
The repetitions are in the node's memory, and end with it. While a 404 is cached no request can read the object, so no fix could save it.

**Tests.** In `FallbackCopyTest`, `expiredCopyIsRepeatedBeforeTheReply`, `copyThatMeetsACachedAbsenceIsRepeated`, `failedListingOfARenamedDirectoryIsRepeated` and both cases of `overwriteThatTheEntryMissesSurvivesAnotherOverwrite` failed before the fix.

**Cost.** One more index read for each page of copies. A rename waits up to its timeout for a copy that is being repeated. That includes an object that its producer wrote and deleted within the last lag bound, and that LIST still shows.

**Lost direct writes.** `bin/simulate --step 3 2 600` lost 16 of 9,441 direct writes before entries 507, 509, 510 and 610 to 620, and 13 of 9,583 with all but the last section of entry 616. An intermediate version lost 20 of 9,370, so the sample shows no difference.
Seeds 24821 and 99311 pass. The fixes change each seed's timing, so that alone proves little.
