# 055: The cost of each interface

All figures are from 8 cores at a load average of 25 to 80, so they are CPU times or shares where possible.

## The command line

`benchmarks/interfaces` showed the worst gap here: a lookup took 0.5 ms through the Java client and 2.6 s as a command.

| `listguard stat /`, three runs each | CPU seconds |
| --- | --- |
| before | 1.37 to 1.69 |
| with a class data archive | 0.83 to 0.98 |
| and with only the named command modelled by picocli | 0.78 to 0.85 (before, in alternation: 1.18 to 1.62) |

A profile gave picocli 39% of the Java time, so we expected more of the second change. An archive is tied to the JDK build
and to the jars' paths, so the tarball cannot ship one, and `-XX:+AutoCreateSharedArchive` is not in JDK 17. The script writes it
on first use, for 4 CPU seconds. What remains is JVM start-up; a resident process or a native image was not tried.

## The gateway

A listing of 100,000 files is 100 sequential pages of XML. One cost 0.12 CPU seconds in the index's listing code, 0.37 in the gateway and
0.86 in the S3 client, mostly to parse XML and dates. The gateway's largest avoidable cost, escaping the quotes of each ETag,
is 4% of that sum, so we left it.

## Hadoop

`create()` sent a resolve and a lookup together, on the wrong assumption that they share a round trip. A node has one timestamp
request in flight, so on an idle node the second call waits for a second quorum round, and the lookup's usual answer is an exception.
Both now travel in one request and use one timestamp: a file costs two requests instead of three. The time saved was not measured.

`getFileStatus` and `rename` are one request each. In a client profile of lookups and small listings, the kernel's context switches and
wake-ups were the largest cost, about 30%, and the timer that hedges each call about 4%. Removing the two thread hand-offs needs a
transport in which callers use the socket themselves; it was not built.

Bulk delete could not be added to `ListGuardFileSystem`: a method that returns `BulkDelete` breaks reflection on Hadoop 3.3.
Shipping a copy of that interface would shadow Hadoop's own, so the method is in a subclass that users select.
