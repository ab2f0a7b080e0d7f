# 261: Credentials, addressing, and what real stores answer

**Problem.** A node had one fixed key pair, path-style requests and the JVM's trust store.

| option | result |
| --- | --- |
| Replace the S3 client with the SDK's | Not built or timed. The client is on the path of every create, and shares event loops with the RPC layer. |
| The SDK's providers under our signer | Chosen. |
| Use the default chain whenever keys are missing | A typing error would send requests to an instance's metadata address, and might run under the host's role. A provider must be named. |
| Call the provider for each request | It can block for seconds, on an event loop. `CredentialsCache` asks it from its own thread. |
| Cast to `AwsCredentialsProvider` | In the shaded jar that is a relocated interface, which no application's class implements. Reflection serves both. |
| `Content-MD5` on every upload | A second hash of every byte, for a requirement that only buckets with a default retention have. It is sent after the first refusal. |

**Signature age.** A request with a deadline was dated two hours before it, so that its signature did not depend on the local clock. Only the expiry needs that property.
The date is now the estimate of the store's time and `X-Amz-Expires` the remainder, so a wrong clock can cause a refusal but no later expiry.

**Answers of real stores,** by boto3:

| store | answer | change |
| --- | --- | --- |
| MinIO | Uploads are listed for an exact key, or all in one page without a prefix. | An empty answer for a directory prefix is checked against one page without it. |
| Swift, SeaweedFS | A truncated page of uploads has no `NextKeyMarker`. | The last upload is the marker. |
| SeaweedFS | With `prefix=d/file1` and `start-after=d/file`, it adds the common prefix `d/file1d/`. | A start that the prefix extends is not sent. |
| MinIO with versioning, SeaweedFS | A prefix stays listed after its last object is deleted. | It no longer blocks a prune. |

The last change alone would have brought the directory back when its retained tombstone was swept, so that row now stays while the prefix is listed.

**Not changed.** MinIO answers an expired batch delete with a denial for each key. Only staging keys are batched, and a failed one is released again whatever the reason.
