# Names of known issues

**Problem.** Known issues had the ids of the lists and reports that found them: `K3`, `P28`, `review-l 2`. A reader could not tell from an id what it meant,
some rows had two ids, and `P28` was also the number of a promise. The page mixed the issues that need a direct writer with those that concern every user.

**Decision.** Each issue has a descriptive name, which `@KnownIssue` repeats. `KnownIssuesTest` now compares pairs of name and test, so a test under the wrong row fails the build;
before, it compared only the test names. The page has two parts, and the one without direct writers is first.

Numbering the rows again was rejected: a number says as little as the old ids, and changes when a row is removed.

The journal and the reports in `experiments/reproductions` keep the old ids. An id that is not in this table was fixed before the change.

| old id | name |
| --- | --- |
| K1 | write-beside-reconciler |
| K3 | old-key-reuse |
| K4 | spanning-multipart-upload |
| K6 | second-cluster |
| K9 | delayed-store-request |
| K10 | paging-by-last-key |
| K10 (b) | paging-after-large-batch |
| K11 (c) | hidden-earlier-write |
| K11 (d) | overwritten-earlier-write |
| K13 | non-atomic-jobs |
| K14, K7 | restore-undoes-later-calls |
| K15 | lag-beyond-tombstone-retention |
| K17 | unlistable-keys |
| K18 | store-outage |
| K19, K49 | saturated-machines |
| K21 | reboot-with-node-down |
| K23 | silent-coordinator |
| K25 | blocked-copy |
| K26 | long-stream |
| K29 | loopback-store-key-pair |
| K30 | revoked-initial-admin |
| K31 | protected-children |
| K35, gateway 12 | key-too-long |
| K36 | greedy-jobs |
| K37 | failover-wait |
| K38 | default-committer-limits |
| K39 | unknown-s3-header |
| K41 | false-lag-alarm |
| K50 | expired-object-listed |
| K60 | leaked-fallback-copies |
| K61 | small-directories |
| L19 | ten-times-the-load |
| P28 | overwrite-during-delete |
| P69 | late-task-attempt |
| P71 | ignore-beside-staging |
| P79 | attributes-of-identical-rewrite |
| clients-d 5 | metastore-rejects-partition |
| core-c 4 | deleted-object-follows-rename |
| first split | first-split |
| gateway 1 | delayed-gateway-request |
| overload | overload-recovery |
| review-a 3 | put-during-delete |
| review-b 1 | open-file-without-copy |
| review-c 2 | deleted-earlier-write |
| review-d 7 | slow-restore-without-import |
| review-j 1 | unaudited-refusals |
| review-k 2 | overwrite-after-direct-write |
| review-l 1 | restore-omits-returned-file |
| review-l 2 | five-rename-round-trips |
| review-m 4 | killed-gateway-leaves-marker |
| review-n 4 | imported-object-lags |
| review-o 7 | restore-of-pending-retention |
| s3-tests 1 | overlapping-puts |
| simulation 4 | blocked-rename-hides-writes |
| simulation 5 | retention-expiry-deletes-write |
| tools-d 1 | restore-omits-earlier-write |
| tools-d 4 | full-audit-device |
