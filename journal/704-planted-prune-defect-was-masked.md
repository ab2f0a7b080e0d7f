# The pruning scenario no longer noticed its planted defect

Found by: a model that ran the profile `removed-safeguards`, which the build omits.

- **Symptom.** `ScaleScenariosIT.pruningFailsWithoutVerification` failed: with every check of a prune removed, the scenario listed no deleted file.
- **Cause.** A pruned object's retained tombstone still hides it, so removing the checks alone gives no wrong answer.
- **Fix.** `RemovedSafeguard.PRUNE_VERIFICATION` also removes the retained tombstones, and the test passes. The planted defect is therefore larger than before.
  The simulation notices the removal of the checks alone, from the store's request log (`prune-list`, and both of `prune-first-check` and `prune-second-check`).
