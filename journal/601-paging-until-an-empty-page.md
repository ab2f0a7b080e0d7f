# Paging until an empty page lists a renamed file twice

ID: clients-b 6, fixed in entry 820. Found by: an independent tester (a model).

- **Symptom.** A loop sent its last key as `start-after` until a page was empty. A file that was renamed after the last nonempty page was listed under both names.
- **Cause.** That page said `IsTruncated` false, so the next request is a new listing. Entry 321 records only where truncated pages end.
- **Why no answer is right for both.** A reader that keeps a bookmark sends the same two requests: a complete listing, and later one that starts after its last key. It must get the file that a job has renamed past the bookmark meanwhile, and the loop must not. The gateway sees the same input.
- **Rejected without being built.** Recording every nonempty page would refuse both. Each reader with a bookmark would then get an error that SDKs do not retry, for up to 120 s, whenever a job commits.
- **Test.** `GatewayRequestsIT.loopUntilAnEmptyPageListsARenamedFileOnce` is expected to fail.
