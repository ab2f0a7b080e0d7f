# A multipart upload outlives its gateway

Found by an independent tester (a model): about 6 minutes after a gateway's restart, its open uploads answered `NoSuchUpload`. Only the gateway that began an upload renewed its lease.

- **Fix.** Once the store has created the upload, the gateway extends its lease to 24 hours, which was already the limit. It keeps no state and sends no renewals. A renewal never shortens a lease.
- **Why not a long lease from the start.** A request for a lease can be repeated or lost, and each unused one would keep `await-converged /` waiting for a day.
- **Why not renew with each part.** S3A's committers leave a complete upload idle until the job commits.
- **Cost.** One more index write for each upload, and none every 2 minutes. The parts of an upload whose client and gateway both died stay for 24 hours instead of 6 minutes.
- **Test.** `MultipartLeaseTest`. The expiry after 24 hours has no test.
