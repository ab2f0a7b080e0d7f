# The pruning scenario no longer noticed its planted defect

Found by: a model that ran the profile `removed-safeguards`, which the build omits.

- **Symptom.** `ScaleScenariosIT.pruningFailsWithoutVerification` failed: with every check of a prune removed, the scenario listed no deleted file.
- **Cause.** A pruned object's retained tombstone still hides it, so removing the checks alone gives no wrong answer.
- **Fix.** `RemovedSafeguard.PRUNE_VERIFICATION` also removes the retained tombstones, and the test passes. The planted defect is therefore larger than before.
  The simulation notices the removal of the checks alone, from the store's request log (`prune-list`, and both of `prune-first-check` and `prune-second-check`).
- **Independent check (a model): as strict as before.** With only the retained tombstones removed, the same scenario passes: 5,871 lookups and 172 listings, in one run.
  With the whole defect it finds a deleted file. So its failure still depends on the removed checks.
  Without `prune-list`, seeds 41, 86 and 101 of the build fail at 7a4310e, but as `NO_PROGRESS` and not from the request log. The pair of checks was not run again.
