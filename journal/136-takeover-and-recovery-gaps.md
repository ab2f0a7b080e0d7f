# Gaps in takeover and recovery

**An old cluster that cannot reach the store.** We knew that it keeps answering after a takeover, and assumed that it could not
harm the bucket. It could: when the store returned, its pending deletes ran before its next ownership check. `RestoreTest` lost a
restored file's staging object that way. Work now starts only while the last successful check is recent, and `restore` waits for
that to expire. Checking twice as often broke the request budget of `ReconcilerTest`, so a check is valid for one more request window instead.

Refusing clients on the same condition would cost a create nothing. But a node cannot tell a takeover from a store outage, so every
outage of a few minutes would stop all listings. We kept the listings, until [entry 093](093-promise-check.md) reversed that.

**A staging key committed twice at its own path.** Keeping the ownership row until the lease ends is not enough. After a split, or
a rename and re-creation of the parent, the path is in another partition. Recording each key in its lease makes every create a
two-partition write. No client of ours does this, so docs/operating/security.md states the limit.

**`node confirm-disk` after a power loss.** A restarted node serves nothing until it has read the revocations, which needs the quorum
that this command restores. With one node gone and two restarted, the command could never succeed. Skipping the check would let a revoked
admin token confirm a disk. With `--config` the caller shows the cluster secret instead, which cannot be revoked.
