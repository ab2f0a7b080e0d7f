# An empty file with invalid metadata never converged

ID: connectors 15. Found by: an independent tester (a model).

- **Symptom.** A put with the metadata name `job name` was acknowledged, and blocked a later `_SUCCESS`.
- **Cause.** An empty file had no staging object, so nothing checked its user metadata.
- **Fix.** An empty file with user metadata is staged like any other, so the store's own limits apply too.
- **Test.** `ClientFailureIT.emptyFileWithAnInvalidMetadataNameIsRefused`.
- **Cost.** The store requests of an ordinary file.
