# 073. Convergence, and pruning past the lag bound

## Fifteen minutes after a commit

Three kinds of row kept the delay of temporary paths after their job had ended: the tasks of the `_temporary` directory itself,
the tasks of files in a deleted directory, and the walk of a directory that was renamed and then deleted. The first now has the
normal delay, and a purge deletes the others.

Giving every directory the normal delay was rejected, because each task attempt whose file stays open for 90 s would get a marker.
Letting `await-converged` advance tasks was rejected, because a read would then cause copies.

The rest follows from the rules: 90 s until the copy, 136 s until it is verified, 90 s of grace for the staging object, and up to
90 s until listings stop showing it. Only `/` waits for the last two.

## A deleted file reappeared in the alarm phase

With 800 files and a bound of 5 s, `verify pruning` saw a deleted file again. The phase makes deletes linger for 18 s, and returns
to random answers once the alarm is raised. A delete from before that moment is then both past the bound and not monotonic, so
all three checks can miss its object. A unit test reproduces it.

No rule can be safe under unbounded lag, and keeping the store monotonic would have made the scenario pass. But the node had
already seen evidence against the bound and ignored it. While its alarm is raised, a node now repeats each delete once, which doubles
the lag that it tolerates and gives a recovered store a delete within the bound. Repeating until the alarm ends was rejected:
one key that is changed directly would stop all pruning.

## A deadline that was not the claim's

One DELETE request was signed with the deadline of its first key, although a retried key has a longer window than the others.
This was found by reading. All claims of a batch now have one deadline. `ClaimSenderTest` fails if each key gets its own again.

## Listings after a million deletes

The remaining 100 files took 7.2 ms, against 2.25 ms for a directory that never had more. That compared 18 shards with one, and a page size
of 100 took several rounds over them. The scenario now also lists the same files before the deletes. A directory is never unsplit.

Delete markers do cost time below the compaction trigger of entry 033. After 40,000 deletes, or 2,200 per shard, that listing
took 13.3 ms against 7.5 ms before them, in one run on a loaded machine. A cached listing does not pay this.
