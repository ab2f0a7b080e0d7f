# `close()` committed a corrupt file after an `Error`

ID: connectors 4. Found by: an independent tester (a model).

- **Symptom.** After an `OutOfMemoryError` in `write()`, the file had 48 MiB, 16 of them twice.
- **Cause.** Only exceptions aborted the upload.
- **Fix.** Any `Throwable` aborts it. Likewise, a Hadoop stream's `close()` fails again after an `Error`, and an input stream ends its transfer after one.
- **Test.** `ClientFailureIT.closeCommitsNothingAfterAnErrorInWrite` and `closeFailsAgainAfterAnError`.
- **Cost.** An `Error` in `write()` arrives as the cause of a `NotAppliedException`.
