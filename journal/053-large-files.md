# 053: A 6 GiB file in a 256 MiB heap

A stream keeps at most four parts of 16 MiB in memory. `LargeFileIT` (`mvn verify -Plarge-file`) writes 6 GiB, renames the
file, waits up to 10 minutes for the bucket to converge, and reads it back.

**Its first run failed.** At 2 s lag, on 8 cores shared with other work at a load average of 45 to 105, the write
(76 MiB/s) and the rename succeeded, but the bucket had not converged after 10 minutes. The store held 7.9 GB seven minutes
into the wait and 13 GB after nine, so the copy was late and the staging object remained. The read and the comparison with
direct store access were not reached.

Two causes are likely, and neither was traced. The reconciler copies parts of 1 GiB, and the store client gives up on a
request after 30 s of silence. The copy's claim also gets a deadline that assumes 16 MiB/s, which is 387 s for this file.

The default part size is now 128 MiB.

## Later runs

Both converged. `listguard explain` showed the copy in the bucket within three minutes, and its claim waiting for the
deadline, so convergence takes at least those 387 s however fast the store is.

| method, MiB/s through ListGuard and directly | write | read |
| --- | --- | --- |
| alternate slices of 256 MiB, ListGuard always first | 110 and 144 (76%) | 289 and 354 (82%) |
| a warm-up, and each goes first in turn | 192 and 179 (107%) | 442 and 440 (100%) |

The client did not change between them. The first method left compilation to ListGuard's first slice, and let each direct
read follow a read of the same bytes. Each row is one run at a load average of 20 to 70, and the two corrections were not measured separately.
