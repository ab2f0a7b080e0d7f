# File commands damaged local output, modes and files

**Found by** an independent tester (a model), as tools 12.

| command | result | cause | fix |
| --- | --- | --- | --- |
| `get F /dev/stdout >> all.csv` | Truncated `all.csv`. | Opening `/dev/stdout` opens the file again, without the shell's append mode. | It is opened for appending. |
| `get` over a file of mode 600 | Mode 644. | The temporary file had the default mode. | It gets the target's mode before its first byte. |
| `put -f - F <&-` | Replaced `F` with 128 MB. | The JVM's module image got descriptor 0. | `bin/listguard` opens a closed descriptor 0 for writing, so that the read fails. |
| `rm /a/f/` | Deleted the file `/a/f`. | The path parser drops a trailing slash. | It is refused for a file, as `mv` does. |

**Tests.** `CommandLineIT.aDownloadKeepsEarlierOutputAndTheModeOfTheLocalFile` and `aClosedInputOrATrailingSlashChangesNoFile`. Both failed without the fixes.

**Cost.** One lookup for an `rm` of a path that ends in a slash.
