# Two different arguments named one file

**Found by** an independent tester (a model), who saw it once: `rm $'/caf\xff'` deleted the file that was put as `$'/caf\xe9'`. `put "" /x` uploaded the working directory.

**Cause.** The JVM decodes each invalid byte of an argument as U+FFFD. An empty `Path` is the working directory.

**Fix.** `bin/listguard` refuses an argument that is not UTF-8, and `put` and `get` refuse an empty `LOCAL`.
The first check cannot be in Java, where an invalid byte looks like a real U+FFFD, which is valid in a key.

**Tests.** `CommandLineIT.anArgumentThatIsNotUtf8NamesNoFile` and `anEmptyLocalPathIsRefused`. Both failed without the fix.

**Cost.** None that was measured.
