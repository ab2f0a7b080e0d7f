# gateway 7: A delete in a protected directory hid a producer's new file

An independent tester (a model) found it on real processes. While neither LIST nor HEAD showed a direct write, its DeleteObject answered 204 and the file stayed hidden.

**Cause.** Only mutations were checked against the protections. The request that follows a delete of an absent key writes a retained tombstone, and was not.

**Fix.** `UnlistedDeleter` makes the same check, and its transactions require that no protection has changed since. The delete of an absent key in a protected directory now gets `AccessDenied`.

**Test.** `GatewayProtectionTest.deleteOfAnUnlistedKeyIsRefused`.

**Cost.** One lookup in the node's cache of protections.
