# A put without a length emptied its file

ID: clients 10. Found by: an independent tester (a model).

- **Symptom.** It answered 200.
- **Cause.** HTTP gives such a request no body.
- **Fix.** It answers 411.
- **Test.** `GatewayRequestsIT.putWithoutALengthIsRefused`.
- **Cost.** None.
