# 1261: What a retention costs the main job

```sh
bin/listguard bench nightly --profile production --max-lag 5s --files 600000 --imported-files 200000 --warm-up 25s --duration 25s [--retention 7d]
```

| three alternating runs of b330f6b3, on 32 quiet vCPUs | no retention | retention |
| --- | --- | --- |
| index cores | 5.50, 5.43, 5.63 | 8.63, 8.41, 8.76 |
| row writes per file | 1.6, 1.6, 1.5 | 5.4, 5.5, 5.4 |
| log bytes per file | 560, 513, 445 | 992, 959, 918 |
| p99 of a first listing of 100,000 files, ms | 42, 37, 41 | 54, 62, 53 |
| p99 of a create | 118, 117, 122 | 116, 123, 126 |
| p99 of a commit into an authoritative parent | 37, 21, 40 | **146, 124, 109** |
| p99 of a commit into a merged parent | 63, 55, 64 | 101, 86, 100 |

**A retention costs 3.1 cores, or about 620 µs for each deleted file, and commits then miss their 100 ms.** No call was dropped and no answer was wrong. The backlog still rose on both sides, so these are no steady-state costs, and no retention expired.

Six earlier runs ended in their warm-up, because we gave each 112 s and it needs 150. They did finish the preload, which creates, commits and copies files and deletes none. Three alternating runs each:

| | no retention | retention |
| --- | --- | --- |
| the files are committed after, s | 46–49 | 47–49 |
| the bucket has converged after, s | 89–93 | 91–93 |

So creates cost about the same. A leader now plans a create that replaces nothing also under a retention; that change's own gain was not measured.

## A small load

Two alternating runs each, with every process on three cores of a busy machine: about 100 creates and 100 deletes a second, and no dropped call or violation.

```sh
bin/listguard bench nightly --profile production --load-factor 0.02 --max-lag 2s --files 400000 --sizes 10,30,100,200,400 \
  --imported-files 0 --warm-up 20s --duration 15s --writers 60 --readers 20 [--retention 7d]
```

| per file | no retention | retention |
| --- | --- | --- |
| store requests | 3.0, 3.3 | 5.1, 5.0 |
| row writes | 6.8, 7.4 | 12.5, 11.4 |
| log bytes | 1,163, 1,283 | 2,091, 1,873 |

The two further requests are the COPY into `.listguard/history/` and a HEAD. No retention expired, which will take one more DELETE for each file.
The cores were saturated, so the index's CPU time (2.3 to 2.5 cores in every run) and the latencies say nothing.
At this load few files share a row, so the rows and bytes are far above the 1.3 and 741 of the full load. A retained delete has rows of its own at any load, so the ratio there is probably higher.

A run with retention off was not compared with the previous release. Its only additions are one number in each resolved path, and one check of a cached table for each request.
