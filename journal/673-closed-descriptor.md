# `get` and `put` used a descriptor that the JVM had opened

**ID:** a lead of tools-b. **Found by** an independent tester (a model), from reading.

**Symptom.** With descriptor N closed, `/dev/fd/N` named a file of the JVM. `put -f /dev/fd/3 F` replaced `F` with that file, and `get F /dev/fd/3` wrote to it if the JVM had it open for writing, as its log.
Before [entry 584](584-get-through-a-link-to-a-descriptor.md), `get F /dev/stdout >&-` appended to the JDK's module image and exited with 0.

**Cause.** A JVM cannot tell which of its descriptors it inherited.

**Fix.** `bin/listguard` passes their numbers, and both commands refuse any other. It also opens a closed standard output or error for reading, so that a write fails.

Another tester then found two remainders (review-e 2 and 3). `put` did not check the links in a tree, and now checks every file. And `get` opened a descriptor other than 1 again,
so the shell's next write overwrote the download. It now writes to the inherited descriptor, which needs `--add-opens`.

**Tests.** `CommandLineIT.aDescriptorThatTheJvmHasOpenedIsRefused` and `aDownloadThroughALinkToADescriptorKeepsTheOpenFile` failed without the fixes.

**Cost.** `put` resolves the directory of each file. Not measured.
