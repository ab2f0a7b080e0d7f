# 1232: What remained open in existing directories

## Flat LISTs in a delete

The deletes that precede the reply to a recursive delete sent one LIST for each directory. Siblings are now read in flat runs, one run ahead of their deletes, and a run's tree serves its subdirectories too.
After a directory that is too large for a run, its remaining siblings get delimited listings, as before. In `OneWaitTest`, none of the 150 subdirectories has a LIST of its own. The change was not timed.

## Other callers beside 2,500 shared deletes a second

`bench existing --full --max-lag 8s --modes shared --cases deletes --delete-rate 2000,2500,5 --duration 8s` on 32 vCPUs, three runs of 185ad924:

| deletes a second | their p99, s | others' create p99, ms | index CPU per delete, ms |
| --- | --- | --- | --- |
| 2,000, on new processes | 13.4, 5.1, 6.7 | 2,990, 758, 1,481 | 17.0, 13.4, 14.6 |
| 2,500 | 3.6, 3.4, 3.4 | **165, 216, 102** | 10.5, 11.3, 11.4 |
| 5 | 3.1 | 12, 15, 15 | |

That is 7 to 15 times the quiet p99, against a target of 3. **Nothing was changed.** The index alone uses about 19 cores in that step, compilation included, beside a store that serves over 15,000 requests a second.
At 300 deletes a second on 4 cores, the largest part of the profile that one change could remove was the parsing of LIST replies, at 3%. The simulation gave the counts at the full rate:

| for each delete, before its reply | |
| --- | --- |
| store requests | 6: LIST, 3 HEAD, COPY, DELETE |
| requests to other nodes | about 3.5: 1.2 slot reads, 0.9 writes, 0.6 prepares and resolves, 0.4 row reads, 0.5 to the sequencer |

Each delete is still planned, adopted and committed by itself. The next step is to plan the concurrent deletes of a directory as one batch, as their claims are. An adopted table needs none of this.

## Checks that were missing

| check | result |
| --- | --- |
| `adopt /` over 2 billion generated objects, at 90 s of lag and the default clock margin | 99.8 s, in one run |
| pyarrow's `delete_file`, `move` and `delete_dir` in a shared directory, with default timeouts | pass, in `ExternalClientsIT` |
| commits under a merged parent | `AtomicCommitterIT` runs under both parents, and Spark 3's example under a merged one |
| `benchmarks/vacuum`: delta-rs 1.5 with default timeouts, 1,000 partitions, one run on 4 busy cores | correct; **306 s** shared, against 642 s at 591756b7, and 19 s adopted. It sent single deletes, at the rate of ten at a time, and each has its own wait. |
| direct writes lost within the stated windows, `bin/simulate --step 3 2 2000` | 62 of 31,391 at 591756b7, and 51 of 31,490 now. The same seeds have other schedules, and the standard deviation of each count is about 8. One seed failed then, and two do now, by known issues. |

## The first listing of a large tree

A profile of the first listing of 300,000 imported directories, on 4 cores, had 59% of its samples in the JIT compiler. That explains the 50 µs for each directory of [entry 1132](1132-first-listing-of-a-large-tree.md), against 9 when warm.
The traversal's one thread took 3.9 µs for each directory, which alone would be 3.9 s for a million.

| part of that thread | share | change |
| --- | --- | --- |
| building and sending the requests | 24% | A worker does it for over 128 directories. |
| searching children for subdirectories, mostly cache misses | 17% | The thread that decodes them skips the leading files. |
| reading a directory's id from its entry | 4% | The node keeps it. |

**The listing has not been timed since,** because it is limited by the compiler on 4 cores. The target of 3 s is not shown.
