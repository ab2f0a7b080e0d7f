# A renamed SSE-KMS object was lost when its old key was reused

ID: K3, for the objects of entry 541. Found by: a model that reread that entry's cost.

- **Symptom.** A producer overwrote the old key of a renamed SSE-KMS object 20 L after the rename, and the renamed file was gone. Such an object stays at its old key by default, so the window had no end.
- **Cause.** The refusal of entry 541, which keeps a source whose encryption context or lock is unknown, also refused its fallback copy.
- **Fix.** A fallback copy is made without these checks, because it removes no source. A copy from a staging key needs no check of the context either: no producer writes one.
- **What remains.** The object still does not reach its new key while its source exists (K25). No fix can keep both P19 and P33: Amazon S3 answers every request alike for an object with a context, which must stay, and for one without, which must move.
- **Test.** `CopyAttributesTest.renamedKmsObjectSurvivesAnOverwriteOfItsOldKey` failed before the fix, for a file and for a directory.
  The tests of entry 541 that set `reconciler.assume-no-kms-context` now also run with the default settings and SSE-S3, and `GatewayAttributesIT` runs with and without it.
- **Cost.** Such a file is stored twice while it stays at its old key. If that key is overwritten, the file loses its context with it.
