# The nightly cycle before blocks

These were the published figures until 0.2.0. Unless stated otherwise they are of 68ce7d5, on 32 AMD EPYC vCPUs, without TLS or store latency.

**The profile `one-machine` met its conditions at 15,000 listings/s, and missed them at 20,000.** That is one run of commit 387293c, so it is not yet a
[key number](../docs/internals/benchmarks.md#the-key-number), which takes three. Version 0.1.0 met them at 10,000 in three runs, with a generator whose collector paused more often.
The run had 5 million indexed files beside 2 billion generated objects, at 90 s lag, and its host took 1% as steal time. No answer was wrong and no call failed.

```sh
bin/listguard bench nightly --profile one-machine --listing-rate 5000,15000,20000 --pause-node index-1 --kill-node index-0
```

| listings/s, for 5 minutes each | 5,000 | 15,000 | 20,000 | target |
| --- | --- | --- | --- | --- |
| `conditions_met` | 1 | 1 | **0** | 1 at 30,000 |
| dropped calls | 0 | 0 | **213** | 0 |
| listed entries a second, millions | 14 | 40 | 55 | |
| p50 of a first listing of 10 files, ms | 4.4 | 6.8 | 12 | |
| p99 of a first listing of 100,000 files, ms | 36 | 71 | 165 | 500 |
| p99 of the other classes, ms | 15–25 | 37–48 | 91–**108** | 100 |
| p99 of a create, with its upload, ms | 113 | 359 | 838 | |
| rise of the reconciler's backlog | **6.9%** | 2.5% | **12%** | level |
| copies a second | 5,070 | 4,560 | 4,260 | |
| index / client / store cores | **13.3** / 3.4 / 3.4 | 14.4 / 5.3 / 4.2 | 14.5 / 5.8 / 4.7 | 5 index cores at 5,000 |
| read index requests between nodes, per read | **0.14** | 0.056 | 0.042 | 0.1 |
| all read requests between nodes, per read | 0.42 | 0.24 | 0.26 | |
| resident memory of an index node, GiB | 6.3 | 6.4 | 6.4 | |
| slowest listing / create after a node is killed, s | | | **3.6 / 3.4** | 1 |
| after a node is paused, s | | | **2.9 / 2.8** | 2 |
| slowest listing after that node resumes, s | | | **4.9** | |

## Load, baseline and TLS

These shorter runs, at 2 s lag, have 661,110 indexed files. They are too short to show that backlogs are level. The tag `baseline` ran alternately with them.
It met the conditions at 1,000 listings/s in all three runs, and no rate between that and 5,000 was run.

```sh
bin/listguard bench nightly --profile one-machine --max-lag 2s --files 500000 --warm-up 30s --duration 30s --listing-rate 5000,10000,15000,20000
```

| range of three runs | 5,000 listings/s | 10,000 | 15,000 | 20,000 | `baseline` at 5,000 | at 10,000 |
| --- | --- | --- | --- | --- | --- | --- |
| runs within the latency limits, with no call dropped | 3 | 3 | 2 | 0 | 0 | 0 |
| dropped calls | 0 | 0 | 0 | 0–818 | 293–507 | 470–1,167 |
| p50 of a first listing of 10 files, ms | 3.3–3.6 | 3.8–5.2 | 3.9–9.1 | 14–68 | 8.4–8.9 | 15–25 |
| p99 of a first listing of 10 files, ms | 23–30 | 32–45 | 25–70 | 114–537 | 43–63 | 79–182 |
| p99 of a first listing of 100,000 files, ms | 44–63 | 66–151 | 59–330 | 258–1,139 | 75–139 | 171–365 |
| p99 of a repeated listing of 100,000 files, ms | 40–49 | 38–70 | 41–89 | 137–885 | 63–78 | 115–166 |
| p99 of a create, with its upload, ms | 78–92 | 93–137 | 76–193 | 326–900 | 538–670 | 474–1,269 |
| index cores | 12.9–13.6 | 13.6–14.7 | 12.7–13.9 | 15.4–15.5 | 13.0–13.4 | 11.9–12.4 |
| client cores | 3.5–3.9 | 4.5–5.0 | 5.3–5.8 | 5.9–7.1 | 5.5–5.7 | 6.3–6.8 |

With `--no-client-cache`, two runs met the conditions at 5,000 and at 10,000 listings/s, with no p99 above 66 ms in the classes of 10, 10,000 and 100,000 files.
A third was stopped at a limit of 200 s, without figures; the others took up to 175 s.

The preload created 33,400 to 36,700 files a second, and 13,800 to 18,100 at `baseline`.

![Median listing latency against load](994-latency.png)

**TLS costs about 5% of the index's CPU and, on a quiet host, doubles the p99 at 10,000 listings/s. Its key number is below that rate.** One run of the whole profile
with `--tls`, at 5d204d1, had a p99 of 229 ms for 10 files and dropped 193 calls. These are the short run with `--listing-rate 10000`, without and with `--tls` in turn:

| three pairs, the first on a contended host | without TLS | with TLS |
| --- | --- | --- |
| `conditions_met` | 0, 1, 1 | 0, 1, 0 |
| p99 of a first listing of 10,000 files, ms | 317, 49, 53 | 201, 91, 116 |
| index cores | 13.7, 14.1, 13.7 | 14.7, 14.4, 14.7 |
| client cores | 4.5, 4.6, 4.5 | 5.0, 4.8, 5.3 |
