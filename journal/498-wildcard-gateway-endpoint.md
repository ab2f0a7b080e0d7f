# `cluster.env` gave clients a gateway's wildcard address

**Found by** an independent tester (a model).

**Symptom.** `--set gateway.address=0.0.0.0:PORT` wrote `https://0.0.0.0:PORT`.

**Cause.** The address was the only record of a gateway's host.

**Fix.** A new gateway's directory has the file `host`, which replaces a wildcard whenever `cluster.env` is written.

**Test.** `ClusterBuilderTest.clientsGetTheHostOfAGatewayThatListensOnAllInterfaces`.

**Cost.** A directory of an earlier version keeps the wildcard until that file is added.
