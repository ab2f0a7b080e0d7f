# 1202: What limits the key number, through Java and through Hadoop

Neither key number is established. This entry has what was measured, and no change.

## Through Hadoop

`bench nightly --interface hadoop` works, also with TLS. The profile's mean listing has 2,719 entries, so the required 10,000 listings a second are **27 million statuses a second**, each with a `Path`.

| `PathCost.java` with two more options, ns of CPU on a busy machine | directory of 30 characters | of 74 |
| --- | --- | --- |
| `resolve` of the absolute path (in use) | 717 | 827 |
| `resolve` of the last directory and the name, against the parent | 732 | 753 |
| `resolve` of the name | 926 | 960 |
| a parse of the whole URI | 888 | 1,059 |
| writing the private fields of `URI` with `Unsafe` | 82 | 100 |

So the JDK's URI parser alone takes 17 to 20 cores at that rate, with entry 233's 0.62 µs or this 0.72. The index, the store and the other calls take about 13 of the machine's 32.

One run on four cores used `--profile small --tls --sizes 10,100,1000,3000,10000`, with two steps of 10 s at each rate. No answer was wrong and no call was dropped.

| listings a second | entries a second | generator's cores | p99 of a first listing of 10,000 files, ms |
| --- | --- | --- | --- |
| 200 | 112,000, 128,000 | 0.58, 0.57 | 88, 52 |
| 1,000 | 510,000, 522,000 | 1.27, 1.33 | 139, 134 |

That is 1.8 µs for each further entry, with the calls themselves, their lookups and the check. At 1 to 1.8 µs, 19 free cores carry **4,000 to 7,000 listings a second. That is an estimate:** the full profile has not run through Hadoop.
The cost is in the callers' JVMs, which a real cluster spreads over many machines. The index does the same work as for the Java client.

| option | why it was not built |
| --- | --- |
| A status that creates its path on demand | Engines, and the benchmark, read every path. |
| A subclass of `Path` without a URI | `equals`, `compareTo` and the constructors read the other path's private field. |
| A cache of paths by a block's content | Only the benchmark, with 2,000 file systems in one JVM, would gain. |
| `Unsafe` | The only option that could meet the number. Entry 233's reason holds: a wrong guess about private fields gives wrong paths. |

## Through Java

Two short runs of entry 1200's three nodes jumped from 5,000 to 30,000 listings a second for 11 s. **Both missed a latency limit.**

| | contended host | quiet host |
| --- | --- | --- |
| index cores, of which client loops | 12.7, 6.3 | 12.4, 6.7 |
| the generator's loops, checks and collector | 10.9 | 9.5 |
| p99 of a first listing of 10 files, ms | 3,228 | 65 |
| p99 of a commit, ms; the limit is 100 | 1,999 | 276 |

With the store, that is 24 to 26 of 32 vCPUs, so a busy host removes the margin. The steps are so short that they include the adding of loops and 0.7 cores of compilation.
In the full-size profile, `send` and `recv` are 19% of the client loops and BoringSSL 7%. No frame of ListGuard's own has over 1% by itself. We found no change worth more than a few percent.
