# The roofline of the index

## The machine

One virtual machine with 32 AMD EPYC vCPUs. Each limit is from one run of a few lines of Python or `dd` on the idle machine.

| limit | measured |
| --- | --- |
| `fdatasync` after overwriting 4 kB, p50 / p99 | 162 / 359 µs |
| sequential write with a final sync | 1.3 GB/s |
| loopback round trip of 100 bytes between two sleeping processes | 106 µs, so about 50 µs to wake a thread |
| one loopback stream | 3.3 GiB/s |
| 32 copies of a CPU-bound job against 16 | 1.63 times as long, so about 20 cores of work |

The last row decides the one-machine benchmark. In five runs of the nightly cycle, all processes together used 22.6 to 24.3 cores whatever
the load and the code. In one, threads waited 22 core-seconds per second in run queues while 8.5 vCPUs were reported idle. Idle time on such
a machine is not spare capacity.

## Limits per operation

These are computed, not measured. A request on a connection of its own needs one read and one write on each side. The client event loops of
the index spend 35 µs in the kernel per request (1.5 cores for 42,500 requests/s, their peer messages included), which no change in Java removes.

| operation | least work | limit |
| --- | --- | --- |
| lookup | the request, a share of a timestamp round, one point read of about 5 µs | 40 µs of CPU; alone, 2 round trips = 0.2 ms |
| listing of the mix (2,700 entries and 17 kB on average) | the request, a share of a round, 5 µs to copy the bytes | 40 µs of CPU |
| create of an empty file | the request, 4 rows on 3 replicas at about 1.5 µs each, a share of a sync | 55 µs of CPU; alone, 3 round trips and a sync = 0.5 ms |
| commit | 5 round trips and 2 syncs, whatever the directory holds | 0.85 ms |

Entry 011 has the distance from each. The listing codec and the reconciler have their own rooflines in the entries from 064 and 072 on.
