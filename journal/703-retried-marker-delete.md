# A retried marker delete removed a new directory

ID: clients-c 5. Found by: an independent tester (a model).

- **Symptom.** The reply to the DeleteObject of `table/` was lost, and another client created that directory again. The SDK's retry deleted it.
- **Cause.** After a marker's delete, the gateway tries the emptied directory once more. That step had no guard, and also ran for a retry that its token had answered.
- **Fix.** Only the attempt that deleted the marker takes that step, and only if the path was not created again since the request arrived.
- **Test.** `GatewayRequestsIT.retriedMarkerDeleteSparesANewDirectory` failed before the fix.
- **Cost.** The guard's reads, once more for each deleted marker. If a gateway stops between the two steps while another request deletes the last child, the empty directory stays until its next delete.
