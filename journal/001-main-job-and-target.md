# Main job and target

**Problem.** The customer's brief gives loads (40 million files a night, directories of 100,000 files, 300,000 listings a
minute) but no single number to optimize.

**Options.** Peer figures are from one 8-core machine.
- Creates per second. 40 million in 8 hours is 1,400/s, which HDFS already exceeds (3,400 to 3,900/s). Not the hard part.
- Commit latency. S3Guard took 31 s to rename 10,000 files, but any index keyed by parent id makes this constant time.
- Listings per second. The brief needs 5,000/s over directories of up to 100,000 files. HDFS took 0.9 to 1.2 s for one such
  listing and delivered about 0.65 million entries/s to 32 readers; the mix in docs/internals/benchmarks.md needs 13.6 million. Chosen.

**Wrong guess.** The first target was 5,000 complete listings/s of 100,000 files each. A measurement gave 7 to 26 bytes per
compressed entry, which makes that 26 to 104 Gbit/s, and 65 to 710 ms of client CPU per listing to build Hadoop's
`FileStatus` array. A client cache would also have met it without doing the work.

**Decision.** The key number is complete listings per second with no wrong answer, on a fixed mix of sizes, half of it first
listings, with fixed background load. The mix is a judgement from the brief; we found no public trace of listing sizes.
