# A delete takes a multipart upload that completes after it (open)

ID: K4. Found by: the journal (entry 440).

- **Symptom.** Reproduced on the simulator with the new quirk `upload-start-date`, which dates a multipart object as Amazon S3 documents. An upload that completes 5 s after a recursive delete is deleted.
- **Cause.** A delete covers every object that is dated before its cutoff.
- **Why dates cannot fix it.** An upload that completed just before the call and one that completed just after it can have the same date and ETag, and a lagging store shows both at the same time. The first must be deleted.
- **Attempt.** A prototype called ListMultipartUploads before the reply of a recursive delete, and dated each object of a pending upload after the cutoff in every later LIST and HEAD. It kept those dates in memory, and passed the test below.
  It then got an upload listing that still showed an upload which had just completed. That file was listed again after its delete, where the unchanged build deletes it. A deleted file that reappears is the worse failure, so the prototype was discarded.
- **Why no fix exists under A2.** A2 lets the store show the start and the completion of an upload a lag bound late. An upload that starts 2 s before the call may then be unlisted throughout it, whether it completes 1 s before the call or 5 s after it, and no other request can name its id.
  The answers are equal, and only the first object may be deleted. On a store whose upload listing never lags, the prototype's method would work, with durable rows. Refusing the call instead would let one abandoned upload block a directory permanently.
- **Test.** `ProducerUploadTest.uploadThatIsDatedAtItsStartSurvives` is expected to fail. Its control, without the quirk, passes.
