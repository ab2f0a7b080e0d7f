# `FileSystem.rename` could repeat without a bound

ID: a lead of review B. Found by: an independent tester (a model), from reading.

- **Symptom.** The call did not end while renames found the destination and lookups did not. Only injected replies showed it.
- **Cause.** The loop of entry 352 assumed that such a disagreement is brief.
- **Fix.** It throws after 1,000 attempts, none of which was applied.
- **Test.** `ConcurrentChangeIT.renameEndsIfLookupsNeverFindTheDestinationThatRefusesIt`. It failed with the fix reverted.
- **Cost.** None.
