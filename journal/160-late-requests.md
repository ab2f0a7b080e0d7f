# 160: Requests that outlive their signature

**Problem.** Claims assumed that a store applies a request within `store.longest-request` of its signature's expiry. Ceph, Swift and SeaweedFS
applied a slowly sent DeleteObjects 157 s after it. By then the key can hold a newer file.

A store checks the expiry when the headers are complete. `experiments/real-stores/check_late_requests.py` sends the last byte 5 s after the expiry:

| request | MinIO 2025-01-20 | Swift 2.30.1 |
| --- | --- | --- |
| DELETE, which has no body | 403 | 403 |
| DeleteObjects | not applied | **applied** |
| CompleteMultipartUpload | **applied** | **applied** |
| the same after an abort | 404, not applied | 400, not applied |

**Decision.**

- A claimed key is deleted by a single DELETE. Copies and marker PUTs had no body already. Staging keys are never reused and stay batched.
  The price is one request for each deleted file, where 1,000 shared one. S3 counts each key of a batch as a write anyway. Throughput was not measured.
- An unacknowledged multipart copy is fenced (`UploadFence`): its uploads are aborted, and then the claim gets a new deadline.
  Finding no upload is not enough, because the completion may have taken effect a moment ago, so the wait is recorded in the claim. It costs one more settle time.
- Deletes carry `If-Match`, and writes `If-None-Match: *`. After a 501 or a 400 the request is sent again without it, and so are the next 1,000 of its type.

| option | why it lost |
| --- | --- |
| A longer `store.longest-request` | No store gives a bound for a body. |
| An ETag for each key of DeleteObjects | A newer file with the same bytes has the same ETag, and a store may ignore the element. |
| Version ids | They need a versioned bucket. Deleting by id removes the version for good, which defeats the owner's reason for versioning, and exposes the previous version as current. ListObjectsV2 does not return them. |
| A probe of conditions at start-up | Support differs by request type and, on Swift, by object. |
| An abort after an acknowledged completion | The upload has ended, so an earlier try of that completion finds none. |

**What the stores do with conditions**, by boto3:

| condition | MinIO | Swift |
| --- | --- | --- |
| PUT | honored | 501 |
| copy, on the destination | ignored | 501 |
| completion | honored | honored |
| DELETE with a wrong multipart ETag | ignored | 412 |
| DELETE or copy source with the **right** multipart ETag | succeeds | **412** |

**Wrong guesses.**

- That a store either honors, ignores or refuses a condition. On Swift the first version could never have deleted a multipart object. `MultipartEtagDefect` takes two
  contradictions in one claim, a settle time apart, as proof. The node then deletes after a HEAD, and names a copy's source by its date.
- That the date would do for a single copy. Swift copies the multipart ETag as metadata, so HEAD and LIST disagree and 4 of 12 copies looked foreign. Such sources are now copied in parts.
- That the simulator should refuse conditions by default. Each node's first batch was then sent twice (1,192 copies for 1,000 files), which distorts every cost figure. It ignores them.

**What remains.**

- Where conditions are ignored or refused, a direct write between the reconciler's last look at a key and its request is lost. With `If-Match` that is still so for a write of identical bytes.
- A store that is slow after it has the whole request, for longer than `store.longest-request`. That includes a completion that it began before the abort. On Swift such an abort may remove segments of the completed object; not tested.
- A delete claim that follows an unacknowledged write knows no ETag. If HEAD shows nothing, its DELETE has no condition.
- The fence needs a listing of uploads that is current within the lag bound, and the claim's row: a cluster that was restored from an older backup does not know its predecessor's uploads.
- A source that is named by date is not told from an overwrite in the same second.
