# 6,000 cold writers, a comparison with a local directory, and leads that were only read

- **K19 (open, unexplained).** In one run, 6,000 threads on 256 file systems of a cold JVM each created one file at once. The cluster had three nodes with two threads each,
  on 8 cores at a load average of about 25. All 6,000 calls failed with `NotAppliedException`, the slowest after 38 s. None of their files was listed, and the next create succeeded.
  No call hung. The number of retries was not measured.
- **Comparison.** An independent tester's (a model's) 18 PySpark 3.5 scenarios gave the same result as on a local directory, without committer settings. So did 8 of 10 MapReduce jobs.
  The other two are the refusals of entry 362.
- **Read, and neither reproduced nor changed.** `WriteCommand` can match another thread's `CREATE TABLE AS SELECT` of a table with the same name. A watch on a cut-off node
  can delay `waitForPath` by 10 s. A vectored read keeps writing to its buffer after `close()`, until its own future completes.
  Entries 547 and 548 fix the last two. `WriteCommand` now compares whole locations, which has no test of its own.
