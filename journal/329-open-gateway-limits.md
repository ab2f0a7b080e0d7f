# Storage classes in listings, and unknown headers

ID: K17, K39. Found by: a model that reviewed the documented limits.

- **K17, open.** Every file is listed as `STANDARD`. The class is in neither listing blocks nor adopted entries. A lifecycle rule changes the class without a call, and only a store request could show that, which P118 rules out in an authoritative directory. Omitting the element was built and undone: boto3's `object["StorageClass"]` raised `KeyError`, and an AWS CLI query for `STANDARD` objects silently matched none. Listing the class that a put declared was not built: it needs a new block format.
- **K39, open.** An unknown `x-amz-` header is refused. The gateway cannot tell one without an effect from a new condition or encryption key, and ignoring those would give a wrong answer.
- **Test.** `GatewayRequestsIT.listingShowsTheStorageClass` and `unknownHeaderWithoutAnEffectIsIgnored` are expected to fail.
  The second sends `x-amz-cf-id`, which [CloudFront adds](https://http.dev/x-amz-cf-id) to its origin requests for tracing. It was not sent to Amazon S3 here. Accepting that one name would pass the test and leave K39 open.
