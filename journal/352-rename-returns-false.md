# `FileSystem.rename` returned false where no serial order does

ID: connectors 12. Found by: an independent tester (a model).

- **Symptom.** 181 of 200 renames failed while their destination was renamed away.
- **Cause.** The destination could disappear between the three requests.
- **Fix.** The rename starts again in that case.
- **Test.** `ConcurrentChangeIT.renameSucceedsIfItsDestinationIsRenamedAway`.
- **Cost.** None without a race.
