# `FileContext` listed renamed files twice

ID: connectors 11. Found by: an independent tester (a model).

- **Symptom.** A recursive `listFiles` returned 10 files for 5.
- **Cause.** Hadoop recurses itself, one listing for each directory, in a method that cannot be overridden.
- **Fix.** `FileContextListing` recognizes that caller by the stack and returns directories first. The first descent gets all files from one recursive listing, and the outer listing ends.
- **Test.** `ConcurrentChangeIT.fileContextListsFilesFromOneSnapshot`.
- **Cost.** A walk of 12 stack frames for each located listing through `FileContext`.
