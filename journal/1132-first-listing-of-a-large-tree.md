# 1132: The first listing of a large tree, and lookups of unused names

**Problem.** The first recursive listing of 1 million partitions took 7.6 s, against a target of 3.

A profile of 50,000 imported directories on 4 warm cores gave 8.7 µs of the workers' time for each. The traversal's one thread took 1.3 µs of that, and encoding, which also ran on it, as much again.

| change | reason |
| --- | --- |
| The workers encode up to 32 blocks of a page. | It halves the serial part. The traversal waits only when the blocks in flight could fill the page, so each page ends at the same block as before. |
| Reads start when an unread directory is within three quarters of the read-ahead, not half. | It takes no more memory. A longer read-ahead would. |
| A leader reads the one-block shards of close ids with three scans. | Each took three point reads, of which two reached RocksDB. |

| 32 vCPUs, three alternating runs | e9135f9c | the first two changes |
| --- | --- | --- |
| first listing of 1 million partitions, s | 7.3, 7.5; one run was cut off before it | 4.9, 4.7, 5.1 |
| its index CPU time, s | 57, 57 | 52, 48, 52 |
| 300 first readers of a table, s | 0.95, 1.22 | 1.00, 0.92, 0.98 |

**Wrong guess.** That the warm profile would carry over. The real first listing follows an import, and takes 50 µs of CPU time for each directory, not 9.
I suspected cold point reads and added the third change, which has not been timed. That state was not profiled, so compilation and compactions are as likely.

## Lookups of unused names

The rename of an adopted directory of 100,000 objects took three sequential LISTs after its parent's: a delimited one, the search of its common prefix for an object from before the adoption, and the destination again after the source's adoption.
A flat LIST of 8 keys now answers for a file, a directory and an absent name, and the next attempt keeps an absent name's answer with its timestamp. Only exclusive names are kept, since a shared one can gain a direct write.

| adopted, ms, the same runs | e9135f9c | after |
| --- | --- | --- |
| rename of 100,000 objects, one call | 118, 148, 150 | 101, 102, 92 |
| overwrite of 100,000 objects, one call | 89, 103, 141 | 170, 105, 86 |
| rename of a file, median of 9 | 128, 117, 114 | 106, 92, 101 |
| delete of a file, median of 9 | 107, 106, 96 | 104, 93, 105 |

All four are now at the limit of 100 ms, and not safely below it. Each is the first use of its parent too, so it has two LISTs and up to three commits in sequence.

## Store requests of a renamed object

They stay at 3 in an adopted table and 8 in a shared one ([1052](1052-requests-of-a-renamed-object.md)).
The HEAD is the only source of an object's encryption and lock, so 2.2 needs DeleteObjects for natural keys. Its body could arrive after the claim's deadline, and delete a later copy.
A body in the same TLS record as its headers would be bounded, but not over plain HTTP or through a proxy that forwards them apart. Not built.

## The first split of a directory

`bench large-directory --full --workloads creates --create-rate 50000` was run for 3 s after 7 of warm-up, three times for each commit. The slowest create took 655, 697 and 623 ms at e9135f9c, and 589, 531 and 512 ms at bd065ba4.
Each run dropped 12,000 to 17,000 of 150,000 arrivals. The target of 100 ms without a drop is missed, and nothing was changed for it.
A split by write rate would gain little there, since one paced batch already brings 1,600 slots or more. A directory that its committer creates already split would avoid it.
