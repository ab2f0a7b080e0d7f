# The launcher and the command line

## Finding a process again

`cluster start` and `cluster stop` run in new JVMs, and a pid file may name a pid that was reused. A process
counts as ours only if its command line ends with its settings file. `ProcessHandle.info()` reads just 4 KiB of it,
which a test's class path exceeds, so the class path travels in `CLASSPATH`.

## Start-up time

CPU time of `listguard ls`, two runs each on a heavily loaded machine:

| JVM options | user + system |
| --- | --- |
| C1 only and the serial collector (chosen) | 1.10 s, 1.20 s |
| the same with an AppCDS archive | 0.93 s, 0.86 s |

JDK 17 cannot create the archive automatically, and it fits only one JDK build and one set of jars. A quarter of a
second did not justify a cache that the script would have to maintain.

## The first build

The script first ran `mvn package -DskipTests`, which took 316 s of CPU time. Without Error Prone and test
compilation, and with Maven on C1 only, a fresh clone takes 43 s. The three changes were not measured separately.
