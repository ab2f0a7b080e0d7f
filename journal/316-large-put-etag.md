# A put over 16 MiB had a multipart ETag

ID: gateway 6. Found by: an independent tester (a model).

- **Symptom.** `rclone move --checksum` deleted a file that it had not uploaded.
- **Cause.** The ETag of the gateway's own multipart upload became public.
- **Fix.** `FileWriter` commits the MD5, and keeps the store's in `object_etag`.
- **Test.** `GatewayRequestsIT.largePutHasItsMd5AsEtag`.
- **Cost.** One more MD5 of each put. The reconciler reads a large put's attributes from the store.
