# review-b 1, P28: What the early DELETE broke

**Bugs.** Both came from entry 414. An independent tester (a model) found that an open file failed at once after its delete (review-b 1). A direct overwrite within W of a delete was deleted, where it used to stay hidden (P28).

**Fix of review-b 1.** The node makes a fallback copy (entry 500) before the DELETE, and keeps it for the delete grace. A client that does not find the file asks the index for that copy.

**Fix of P28.** The HEAD before the DELETE allowed one second for a store that rounds dates, also for an object with another ETag. Such an object now stops the DELETE.
A copy before the DELETE does not help here, because it reads only what the store shows.

**What cannot be fixed.** Take a DELETE at time T on a store without conditions, and an overwrite just before T that no read shows yet. The answers equal those of the history without the overwrite, which needs the DELETE.
If T precedes the reply, the lost write is concurrent with the delete (P28). Otherwise it may follow the reply (K1). The first is the smaller loss, since the client was deleting that file.

**The rest of review-b 1.** If the copy is refused, or takes over a third of the client's timeout, the DELETE is sent without it. A copy that fails for another reason is repeated until then (entry 610). Older clients do not ask for the copy.
Without a copy, the key has the only bytes, so an open reader needs the DELETE to wait for L. The producer may write the key just before that DELETE, with answers that equal those of the history without the write.
So either the reader gets an error, or a write that followed the call is lost. The index does not know of open readers, so it cannot choose for each file, and it chooses the error.

**Tests.** `FallbackCopyTest.openFileOutlastsTheEarlyDeleteOfItsObject` and `DirectWriteLossTest.concurrentOverwriteThatHeadShowsSurvivesTheDelete` failed before the fix.
`concurrentOverwriteThatNoRequestShowsSurvivesTheDelete` and `fileWhoseCopyIsRefusedKeepsTheDeleteGrace` are expected to fail.

**Cost.** A HEAD, a copy with the reads of its attributes, and a later delete for each file that is deleted early. Latency was not measured.
