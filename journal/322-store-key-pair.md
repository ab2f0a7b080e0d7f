# The gateway accepted the store's key pair

ID: K29. Found by: a model that reviewed the documented limits.

- **Symptom.** A Java client's user could sign with the store's key pair and get the gateway's rights.
- **Cause.** It was the default shared key pair.
- **Fix.** Off loopback there is no default. It remains on loopback, because `cluster.env` has one key pair for the store and the gateway. Path rights still cannot limit what store credentials allow in the store.
- **Rejected without being built.** Dropping the loopback default needs a second key pair in `cluster.env`. Programs that follow the manual sign for the gateway and the store with the one pair that it has, and would stop working.
- **Test.** `GatewaySettingsTest`; the remainder is `GatewayRequestsIT.loopbackGatewayRefusesTheStoresKeyPair`.
- **Cost.** Remote clients need a token's key pair or `gateway.access-key`.
