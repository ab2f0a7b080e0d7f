# Compressed claims, releases and prepares

**Problem.** A file's life logged 3,745 bytes per replica in the production profile. `PREPARED` had 1,270 of them, `CLAIM` 620 and `RELEASED_OBJECT` 377,
in only 1.2 row writes. So these were bytes of encoding, and not rows.

- A claim row is written four times per file: the copy's claim, its results, and the same two for the delete. Each of its claims repeated the deadline, due time, directory and name.
- A release row had the full key of each sibling, and its name again.
- A prepare held its whole update. That included the new claim row, and as `expected_value` the whole claim or release row that it deleted.

## Options

| option | verdict |
| --- | --- |
| Columns for claims, with one id, deadline and attempt count; the same for releases and switches | Not built. It needs three codecs, each with a fallback for the claim that differs. |
| **One zstd frame (level 1) of the existing messages** | Built. Siblings differ in a few bytes, so a match replaces the rest. An old row is a valid new one, and needs no migration. |
| A digest in place of `expected_value` | Unnecessary. The row is written after its conditions have held, and the next leader needs only locks and writes. So the stored prepare omits them. |
| Compressing whole log entries | Not built. It leaves the memtables, flushes, compactions and queue scans as large. It remains possible on top. |

Journal 302 rejected a general codec for the prepares of imports, because the listing codec did better there. That packing stays, inside the frame.

The entropy of a file's four claim rows is about 70 bytes: three ETags of 16, two stamps of 8, and a slot version. The frames take 98. So columns could save about 30 bytes per file.
Delete claims now get consecutive ids from one random start, since 8 random bytes in each do not compress. They stay distinct, which `MultipartEtagDefect` needs.

## Results

`experiments/reconciler-cost/run.sh`, log bytes per file, one deterministic run each. It now counts bytes, and its files have distinct ETags: with one ETag for all, any compressor would have looked better.
The baseline is 591756b7, where it gives 3,431 bytes against the real log's 3,745.

| table | nightly mix, before | after | jobs of 10 files, before | after |
| --- | --- | --- | --- | --- |
| `PREPARED` | 1,200 | 107 | 1,441 | 601 |
| `CLAIM` | 669 | 98 | 678 | 241 |
| `RELEASED_OBJECT`, natural keys | 236 | 156 | 191 | 56 |
| `RELEASED_OBJECT`, staging keys | 136 | 29 | 151 | 70 |
| all tables | 3,431 | 1,580 | | |

The columns for jobs of 10 files are of a run that also had the blocks of journal 931, which change none of these tables.
About 140 of the remaining 156 bytes of natural releases are the put and the delete of one row for each single-file delete. Compression cannot help those. The leader has since begun to merge the releases of one batch, which leaves 41 bytes.

No test had a leader recover a prepare of 1 KiB or more: with the frame ignored, the transaction layer's property tests still passed. `DeferredPreparesTest` now has one.

## What else had to change

Two limits counted stored bytes, and would have let five times as many items through. A page of a queue scan now ends at 512 KiB instead of 2 MiB, and a page of a backup counts the bytes that it sends.
