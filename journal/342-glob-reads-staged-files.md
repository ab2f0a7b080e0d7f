# Glob readers counted a job's uncommitted rows

ID: connectors 3, clients 8. Found by: an independent tester (a model).

- **Symptom.** A reader of `/events/*` got 75 uncommitted rows, also after the driver was killed. Another tester saw the same in Spark 4 for a path that ends in `/.`.
- **Cause.** Spark does not filter the matches of a glob, and the names inside the staging directory were not hidden.
- **Fix.** Those names start with `_`. That alone leaves `/events/*/*/*` matching them, so `globStatus` also skips staging directories unless the pattern's component starts with `_`.
- **Attempts and limits.** A reader that lists recursively and ignores the underscore convention still sees staged files, as with the stock committer.
- **Test.** `AtomicCommitterIT.wildcardsMatchNoStagedPath` and `namesInsideTheStagingDirectoryAreHidden`. Both failed with the fix reverted.
- **Cost.** `hadoop fs -rm -r 'DIR/*'` leaves staging directories; `DIR/_temporary-*` removes them.
