# 161: Attributes of copies

**Problem.** A copy must replace the metadata to add the claim's stamp, and sent only the content type and user metadata. S3 gives a copy the bucket's default encryption
and `STANDARD` unless the request says otherwise. `experiments/real-stores/check_copies.py` renames objects with each attribute that a store accepts, as one part, as two parts and above the single-copy size:

| store | objects | moved unchanged | source stays | changed |
| --- | --- | --- | --- | --- |
| MinIO 2025-01-20, at c5a2355 | 24 | 8 | 3 | **13** |
| MinIO | 24 | 21 | 3: no room for the stamp | 0 |
| MinIO with object lock | 27 | 24 | 3: the same | 0 |
| Swift 2.30.1 | 12 | 12 | 0 | 0 |
| SeaweedFS 4.18 | 21 | 19 | 2: it drops SSE-S3 from copies of multipart objects | 0 |
| Ceph 16.2.15 | 17 | 16 | 1: it drops tags from copies | 0 |

Amazon S3 was not run.

**Decision.** `CopyAttributes` takes a client upload's attributes from its entry and any other object's from the store. The sender then reads the copy, and acknowledges the claim only if nothing is missing.
The store may lag, so a failed check decides nothing: `CopyChecker` repeats it for every unacknowledged claim once that has settled. No claim needs a new field.

| file | requests beside the copy |
| --- | --- |
| a client's, without attributes | none; one HEAD when it is renamed later, as before |
| a client's, with attributes | a HEAD of the copy, and its tags if it has any |
| adopted or imported | HEAD, tags and ACL of the source; the same check if it has attributes |

- **ACLs** are not copied by S3. One with another grantee than the owner is sent as `x-amz-grant-*`. An ACL or tags that cannot be read block the copy; a 501 means that there are none.
- **Checksums** describe the bytes. CopyObject keeps the algorithm by default, and a multipart copy gets the store's default.
- **Object lock** is copied unless the retention has ended, since a date in the past is refused.
- **Header bytes.** A value that another producer encoded differently from ListGuard is written back verbatim. Signatures hashed non-ASCII header bytes as UTF-8 of their Latin-1 reading, which is corrected.

| option for a copy that lacks an attribute | result |
| --- | --- |
| Keep it, and report it | Built first, on the guess that no store drops encryption in silence. SeaweedFS does, and the plaintext stayed at its key. |
| Delete it under the write claim | A store past its lag bound could show the deleted copy, and the entry would switch to it. |
| Repair it with PutObjectTagging | That request has a body, so it could tag a newer object (journal/160). |
| End the write claim, delete the copy, and retry after 40 lag bounds | Chosen. |

**What remains.**

- An incomplete copy is in the bucket until its claim has settled, once for each retry.
- Amazon S3 does not return a KMS encryption context. A client's is kept in its entry; an adopted object's cannot be known.
- Amazon S3 hides lock settings from a caller without `s3:GetObjectRetention` and `s3:GetObjectLegalHold`.
- An ACL that was set directly on a client's file is not read, because that would cost every rename a request.
- An archived object cannot be copied until it is restored, and one with a customer's key never.
