# The split threshold and fan-out (not changed)

**Problem.** A directory splits over 18 partitions above 2,048 slots. Entry 012 compared fan-outs only for creates, and no other threshold.

**Method.** `experiments/splitting/run.sh LIB --full` alternates five policies on one cluster of three nodes, on 32 vCPUs. The ranges are three rounds after one of warm-up.
Each size of the nightly cycle that a policy can split is measured by itself, in a closed loop: 30 directories of 1,000 empty files, 3 of 10,000 and one of 100,000.
Each node then lists every directory once (cold), and validates it for readers that have it cached. CPU is that of all nodes, without the JIT compiler,
the collector and compaction. The reconciler is idle. A phase lasts at most 2 s, so equal policies differ by up to 45%.

| files | threshold | fan-out | create, µs | 1,000 creates/s | cold listing, ms of CPU | validation, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | not split, 12 runs | | 126–184 | 34–78 | 1.7–2.7 | 129–188 |
| | 256 | 18 | 195–213 | 58–62 | 3.2–4.0 | 210–243 |
| 10,000 | **2,048** | **18** | 178–245 | 35–56 | 16–19 | 209–219 |
| | 256 | 18 | 146–154 | 55–63 | 16–19 | 204–248 |
| | 16,384 | 18 | 157–204 | 51–59 | 17–20 | 198–213 |
| | 2,048 | 6 | 134–154 | 49–61 | 15–19 | 181–217 |
| | 2,048 | 3 | 127–165 | 49–58 | 14–18 | 162–198 |
| 100,000 | **2,048** | **18** | 99–117 | 87–119 | 124–168 | 217–230 |
| | 256 | 18 | 120–130 | 80–90 | 130–142 | 193–252 |
| | 16,384 | 18 | 109–137 | 74–100 | 115–138 | 212–221 |
| | 2,048 | 6 | 102–114 | 69–95 | 123–126 | 178–206 |
| | 2,048 | 3 | 90–115 | 62–83 | 111–123 | 178–217 |

- A threshold of 256 makes every call on a directory of 1,000 files 40 to 75% more expensive. Those get 18% of all listings, and the larger ones 7%.
- 16,384 gains nothing. With 400 creates in flight, directories of 10,000 probably split anyway, by the rule of 256 updates in a batch, which was not varied.
- A fan-out of 3 or 6 saves a quarter of a create's CPU at 10,000 files and 13% of a validation's. It lowers one directory's rate by 30%, and leaves a larger cluster's other nodes unused.

**Wrong guess.** A validation reads every shard, so 18 shards were expected to cost several times as much as one. They cost 1.4 times as much.

No alternative is better overall. `index.split-threshold` and `index.split-fan-out` select any of them.
