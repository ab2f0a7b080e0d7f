# Date conditions ignored a rename

ID: clients 12. Found by: an independent tester (a model).

- **Symptom.** `If-Modified-Since` answered 304 for a replaced file.
- **Cause.** A renamed file keeps its date.
- **Fix.** Entries record their last rename. That of the file or an ancestor counts as a modification, unless the condition has the file's own date. Two files of the same second remain indistinguishable by date.
- **Test.** `GatewayRequestsIT.renameIsAModificationOfItsDestination`.
- **Cost.** A request with a date condition looks up each ancestor.
