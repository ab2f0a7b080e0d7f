# A cluster started on a store that changes or misorders keys

**Bug.** Part of K9, known from the runs on real stores. SeaweedFS turns `\` into `/`, so a copy can replace another file, and it lists `a/b` before `a-`. A new cluster accepted it.

**Cause.** Both probes waited for the store's listings, so the quick check omitted them. A changed backslash was only a warning.

**Fix.** The quick check runs both without waiting. It asks HEAD for the changed key, and requires the keys that are already listed to be unchanged and in order. Both are failures.

**Test.** `StoreCheckTest` failed for `backslash-as-slash` and for the new quirk `directory-order` before the fix. SeaweedFS itself was not run again.

**Cost.** Nine more small objects at a first start. No new cluster starts on SeaweedFS 4.18.

**What remains.** A store that both lags and misorders is found only by the full `store check`. The other parts of K9 were not attempted: Ceph's source check, the fence's abort on Swift, and a request that takes effect later than `store.longest-request`.
`StoreLimitsTest.deleteThatIsAppliedAfterTheLongestRequestSparesANewerFile` is expected to fail.
