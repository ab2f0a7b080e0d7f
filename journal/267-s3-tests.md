# 267: Ceph's s3-tests

**Problem.** Only our own tests had judged the gateway. The suite creates a bucket for each test, and the gateway has one.

| run | pass | fail | skipped |
| --- | --- | --- | --- |
| A plugin empties the one bucket before each test, and fails a test that asks for a second | 159 | 89 | 90 |
| Every name maps to that bucket, and the gateway is fixed | 169 | 78 | 91 |

The mapping lets 6 copy tests run, which use a second bucket only incidentally. The fixes account for 4: request ids, `InvalidDigest` (2) and `InvalidRange` for a part copy.
Of the remaining failures, stored checksums (9) and ListMultipartUploads are missing features that need no change of the design.

**Seen beside it, and open.** After pyarrow had written four files through the gateway, `await-converged /` still counted 4 pending uploads after 100 s.
`StagedUploads` renews a multipart upload's lease for 24 hours, whether or not it has been completed, which is the likely cause.
