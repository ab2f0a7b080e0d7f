# Paging by last key listed a renamed file twice

ID: K10. Found by: a model that reviewed the documented limits; reproduced by an independent tester (a model).

- **Symptom.** A rename between two pages showed a file under both names or neither.
- **Cause.** A plain key names no snapshot.
- **Fix.** `PageEnds` logs where each truncated page ended, and `RenameLog` each rename. A plain key is refused if a page ended there in the last 90 to 120 s and later renames touched both sides of it. A bookmark at which no truncated page ended is served.
- **What remains.** A longer pause is not detected. No finite retention covers every pause.
- **Test.** `GatewayRequestsIT.lastKeyIsRefusedAfterARenameAcrossIt`; the remainder is `MutationGuardTest.renameAcrossAnOldPageEndIsDetected`. The tester's script does not expect a refusal. An adapted run got `InvalidRequest`.
- **Cost.** One index write for each truncated page, one read for each plain key, and one history row for each rename; not timed. A restarted loop whose page ends at the same key is refused for up to 120 s.
