# A long gateway request gets its status early

Found by an independent tester (a model): a copy of 14 s failed three times under a read timeout of 5 s, because the gateway was silent and applies a copy only while its client is connected.

- **Fix.** After 2 s, a CopyObject, UploadPartCopy, CompleteMultipartUpload or DeleteObjects gets the status 200, the XML declaration, and 8 spaces twice a second. The shortest known timeout is the 3 s of pyarrow's SDK.
- **Why not at once.** A quick refusal keeps its status, such as 412 or 404, which hand-written clients rely on.
- **DeleteObjects.** A client that parses an `Error` document as a result would see no failed key. So a late failure of the whole request closes the connection instead.
- **The simulator** shares the server, and stays silent, because its tests need requests that hang.
- **Checker.** `verify faults` took every 200 of a copy for success. It now reads the body, as SDKs do.
- **Tests.** `LongRequestsTest` runs the AWS SDK without retries against a backend that is slower than its read timeout. `GatewayRequestsIT.copyGetsItsStatusWhileTheStoreIsPaused` covers the gateway.
- **A test that did not work.** Pausing the index for 8 s made the gateway's own calls time out, so the copy rightly failed.
