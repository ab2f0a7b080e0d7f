# operator 2: A 0.1.0 gateway deleted the files of a protected directory

An independent tester (a model) found it on real processes. During the documented upgrade, DeleteObject in a protected directory answered 204.

**Cause.** A node recognized a gateway by `Request.s3_client`, which wire version 2 lacks.

**Fix.** On a connection of version 2, a single delete with an `expected_kind` counts as a gateway's. The 0.1.0 gateway always sends one, and its Hadoop connector and CLI never do.
The token cannot decide, because a 0.1.0 gateway may have any token.

**Test.** `GatewayProtectionTest.fileDeleteOfWireVersion2IsRefused`.

**Cost.** A Java program of 0.1.0 that uses `DeleteMode.FILE` or `EMPTY_DIRECTORY` sends the same request, and is refused in such a directory too.
