# Storage classes in listings, and unknown headers

ID: K17, K39. Found by: a model that reviewed the documented limits.

- **K17, open.** Every file is listed as `STANDARD`. The class is in neither listing blocks nor adopted entries. No fix was built: it needs a new block format, or a lookup and possibly a HEAD for each listed file.
- **K39, open.** An unknown `x-amz-` header is refused. The gateway cannot tell one without an effect from a new condition or encryption key, and ignoring those would give a wrong answer.
- **Test.** `GatewayRequestsIT.listingShowsTheStorageClass` is expected to fail. K39 has none, because the refusal is itself a promise.
