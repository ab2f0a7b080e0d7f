# Refusing the inputs that the gateway does not implement

## Problem

The gateway had a list of subresources to refuse, and ignored everything else. An SSE-C upload was stored as plaintext, and `partNumber` returned the whole object.
Going through botocore's model of each operation, and our parser, showed more of the kind: a malformed copy range copied the whole source, `?versionId=` in a copy source
was dropped, an unencoded `#` or `?` in a rename source moved another object, CRC64NVME was not verified, and `x-amz-` parameters of a presigned URL were ignored.

## Decision

One table, `RequestRules`, of what each operation accepts. A longer list of refusals lost: S3's model gains headers every year, and each would be ignored again.
The cost is that a client's new default header is an outage until it is added.

Wrong guess: the model says that only requests with a body carry a checksum. The Java SDK sends `x-amz-checksum-crc32` with GetObject, and 27 tests failed.
The header is now verified against the body on every operation but CompleteMultipartUpload, where it means the whole object.

That cost showed at once: AWS CLI 2.36 sends `x-amz-object-annotation-directive: EXCLUDE` with every copy, which the model of botocore 1.43.11 does not have.
`ExternalClientsIT` is the guard: run it with the newest clients before a release.

## Part checksums in a completion

| option | result |
| --- | --- |
| Ignore them, because each was verified on arrival | A wrong value gets 200. |
| Return none for a part, and refuse them | Breaks any client that repeats checksums which it computed itself. |
| Store them | A store request per part, or state in the gateway. |
| Append them to the part's ETag | Chosen. Only in uploads created with a checksum algorithm, so other clients still see an MD5. |

## Not honored

- SSE-C: the reconciler copies the object later, without the customer's key, and storing the key defeats its purpose.
- `partNumber` on a multipart object: the reconciler's copy has other part boundaries, and the entry has none.
- Archive storage classes: the staging object could not be copied to its key.

## Attributes of objects that another producer wrote

An entry from a listing has no attributes, one from a lookup has some, and a reconciled upload looks like either. So a client's commit now sets `has_all_attributes`,
and every other entry is answered from a HEAD of its object, checked against the ETag. A HEAD for each key during import lost: it multiplies an import's requests by 1,000,
and does nothing for existing entries. The price is one more store request per read of such a file, and a HeadObject that fails if the object is gone.

## A repeated completion

Comparing ETags is not enough: the loser of `If-None-Match: *` with equal content would be told that it had won. The entry holds a hash of the staging key and the parts instead.
