# A long store outage stops authoritative listings

**ID:** K18. **Found by** a model that read the manual and the journal.

Open, and no fix exists. A cluster that cannot reach the store receives the same messages in two histories:

1. The store is down. An authoritative listing from the index is right.
2. Only this cluster is cut off. A restore has replaced it, and a client of the new cluster has deleted a file. The same listing shows that file.

It cannot answer in the first and refuse in the second. A restore that needed the old cluster's consent could not replace one that is lost. So the refusal stays, and
`reconciler.ownership-grace` trades the length of a tolerated outage against that of a restore.
`BucketOwnershipTest.aLongStoreOutageDoesNotStopService` is marked as expected to fail.
