# The gateway accepted the store's key pair

ID: K29. Found by: a model that reviewed the documented limits.

- **Symptom.** A Java client's user could sign with the store's key pair and get the gateway's rights.
- **Cause.** It was the default shared key pair.
- **Fix.** There is no default unless the gateway and the store are both on loopback. A first fix kept it for every loopback gateway, also one beside a job that uses a remote store. It remains in a local cluster, because `cluster.env` has one key pair for the store and the gateway. Path rights still cannot limit what store credentials allow in the store.
- **Rejected without being built.** Dropping that default needs a second key pair in `cluster.env`. Programs that follow the manual sign for the gateway and the store with the one pair that it has, and would stop working.
- **Test.** `GatewaySettingsTest`, whose cases with a remote store failed before the second fix; the remainder is `GatewayRequestsIT.loopbackGatewayRefusesTheStoresKeyPair`.
- **Cost.** Other gateways' clients need a token's key pair or `gateway.access-key`.
