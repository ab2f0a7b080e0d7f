# The convergence check did not see what an abandoned job had staged

- **Symptom.** One run of `FaultsCommandIT` reported `BUCKET_NOT_CONVERGED`: the marker of `_temporary-JOB/_0/` was missing, and the markers under it were unexpected.
- **Cause.** The index lists a job attempt's directory as empty, and the checker derived the expected bucket from a listing. The bucket was right. It shows only if a fault makes a job leave its directory behind.
- **Fix.** `StagedEntries` lists the committer's known directories in each attempt, and any other name that the bucket has there. Nothing is excluded from the comparison.
- **Limit.** A name other than the known five, all of whose objects are missing, goes unnoticed unless the attempt then looks empty.
- **Check.** On a local cluster, with a scripted attempt directory: the old check reported a violation and the new one none. It reported a planted missing marker and a planted stray object. This has no test of its own.
