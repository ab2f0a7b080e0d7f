# index 5: The split after a large batch blocked the directory's writers

An independent tester (a model) found it on real processes. After a batch had renamed 60,000 files into an empty directory, puts there stalled for up to 9 s, for 40 s in all.

**Cause.** The batch put all its slots into one shard. The split then moved them under that shard's lock, whose timeout was sized for 2,048 slots.

**Fix.** A large batch splits each directory in which it has more names than the split threshold, before it reserves them. A split's lock timeout follows the shard's slot count.

**Test.** `BatchLockTest.destinationIsSplitBeforeTheBatch`.

**Cost.** A batch that is refused may have split its destination. Each split takes one more read.
