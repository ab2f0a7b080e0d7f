# A delete takes a multipart upload that completes after it (open)

ID: K4. Found by: the journal (entry 440).

- **Symptom.** Reproduced on the simulator with the new quirk `upload-start-date`, which dates a multipart object as Amazon S3 documents. An upload that completes 5 s after a recursive delete is deleted.
- **Cause.** A delete covers every object that is dated before its cutoff.
- **Why dates cannot fix it.** An upload that completed just before the call and one that completed just after it can have the same date and ETag, and a lagging store shows both at the same time. The first must be deleted.
- **Not built.** ListMultipartUploads at the call could tell them apart on a store where that listing does not lag. Each rename or delete of a merged directory would have to store the keys of the pending uploads,
  and every user of a cutoff would have to consult them. Refusing the call instead would let one abandoned upload block a directory permanently.
- **Test.** `ProducerUploadTest.uploadThatIsDatedAtItsStartSurvives` is expected to fail. Its control, without the quirk, passes.
