# `get` through a link to `/dev/stdout` replaced the redirected file

**Found by** an independent reviewer (a model), from reading. With a link to `/dev/stdout` as LOCAL and the output redirected to a file, `get` replaced that file, and what the shell wrote before and after was lost.

**Cause.** Descriptors were recognized by the argument's text, and any other link was resolved to its target.

**Fix.** `get` follows the links one at a time, and recognizes a descriptor at any step. It writes to its own standard output directly, because a file that is opened again has another offset than the shell's.
It refuses a descriptor that is not open for writing, which could be a file that the JVM itself is reading.

**Test.** `CommandLineIT.aDownloadThroughALinkToADescriptorKeepsTheOpenFile`. It failed when standard output was opened again, which is tools-b 6.

**Cost.** None that was measured.
