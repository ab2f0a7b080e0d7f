# `--set cluster.secret` left the gateway with an invalid token

**ID:** tools 7. **Found by** an independent tester (a model).

**Symptom.** `cluster start` succeeded, and the gateway answered 403. `cluster configure` wrote the same files.

**Cause.** `gateway.token` was signed with the generated secret, before the overrides applied.

**Fix.** An override of the secret signs each generated gateway token again, also in an existing local cluster. A token that the operator set is kept.

**Test.** `ClusterBuilderTest.generatedGatewayTokenFollowsTheSecret`.

**Cost.** None.
