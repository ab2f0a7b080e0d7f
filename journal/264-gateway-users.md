# 264: A key pair for each gateway user

**Problem.** All S3 clients shared one key pair, by default the store's, and the audit log named only the gateway.

Only the last option was built.

| option | assessment |
| --- | --- |
| The token as `AWS_SESSION_TOKEN` | A presigned URL would disclose the token. |
| The gateway fetches each user's token and opens a client for it | The gateway's token would yield every admin token. Each user would have connections and caches, and the address needs a field in the request anyway. |
| The gateway names the user's principal in each request, and the index checks both tokens | Chosen. A gateway gains no right, and all users share its connections, caches and leases. |

A secret key is a hash of the token's signature, so nothing is stored, and existing tokens have key pairs.
Gateways read the whole list, at most one read at a time, because a lookup for each access key id would let unauthenticated requests multiply reads of partition 0.

**Checks that the index cannot make.** The gateway uses the store's keys for its users, so three things that were harmless became rights:

- A token may look up the ancestors of its paths. If such an ancestor is a file, the gateway would have served its bytes.
- UploadPart and AbortMultipartUpload send nothing to the index.
- An upload id was plain text that names a staging key and a path. With a leaked id, another user could have committed that object under their own path. A token's upload ids are now signed.

**Audit.** Only the planner knows whether a create replaced a file, so its result says so. Logging every create that may overwrite would have added a line for each PutObject.
