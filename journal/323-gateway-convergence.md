# Two gateway writes blocked convergence

ID: K25. Found by: a model that reviewed the documented limits, and an independent tester (a model).

- **Symptom.** An upload that another gateway completed kept its lease for 24 hours. A file with 4,090 bytes of metadata never reached its key.
- **Cause.** Only the first gateway could end the renewals. The copy needs room for the reconciler's stamp.
- **Fix.** A completion revokes the lease. Every client tries attributes of over 1,900 bytes on an empty staging object, padded by the size of a stamp.
- **Test.** `GatewayRequestsIT.completionEndsTheLeaseForEveryGateway` and `metadataMustLeaveRoomForTheStamp`.
- **Cost.** One more index read and write for each completion, and one more store request for large attributes.
