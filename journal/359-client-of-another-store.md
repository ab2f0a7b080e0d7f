# A client with another store's settings destroyed a file

ID: tools 3. Found by: an independent tester (a model).

- **Symptom.** An overwrite was acknowledged with its bytes in a bucket of the same name on another store, and the old version was deleted.
- **Cause.** Nothing tied the client's store to the cluster's.
- **Fix.** A lease comes with the node's store endpoint and the ownership key. A client with another endpoint uses no lease until it has found that key in its store (`StoreVerifier`).
- **Attempts and limits.** Checking every client would delay the first writes of every new cluster by the store's lag. One endpoint that resolves to two stores, such as a loopback address on two hosts, is not detected, and older clients do not check.
- **Test.** `ClientFailureIT.clientOfAnotherStoreCommitsNothing` and `clientWithAnotherAddressOfTheSameStoreCommits`.
- **Cost.** A client with another address needs to read `.listguard/owners/`, and on a new cluster its first upload waits up to L.
