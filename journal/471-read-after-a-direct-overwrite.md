# A directly overwritten file was listed and unreadable

**Found by** an earlier promise check, and reproduced by an independent tester (a model), as K12. A GET waited two minutes and failed, until an operator ran `import` or `fsck --repair`.

**Cause.** A read is conditional on the ETag in the file's entry, and nothing but those two commands compared an entry with its object.

**Fix.** A read that meets another ETag at the file's own key asks a node to check it. The node lists the key, and queues the second check of an import.
That check is due at once if the new object's date proves it to be the later one, and otherwise after a lag bound.
The gateway's reads of an adopted file and the client's `get` then open the new version. An open stream fails with `PRECONDITION_FAILED`, as after any overwrite.

**Rejected on reading.** Always waiting a lag bound between the checks. At the defaults that is longer than the read's two minutes, so the first read would still fail.

A call that was not applied can still give a file an entry, which now only delays the first read after an overwrite.

**Test.** `GuaranteesIT.readOfAnIndexedFileFollowsADirectOverwrite`. With the client's request removed, it failed with the store's 412.

**Cost.** One LIST for each attempt of a failing read. The first read waits for the store's lag and one scan interval.
