# Independent check of three changed tests

Checked by a model that wrote none of the changes, by reading them between c86d15f and 7a4310e. None lost strictness.

| test | change | verdict |
| --- | --- | --- |
| `GatewayAttributesIT` | It runs twice, and a producer uses SSE-KMS in the run that sets `reconciler.assume-no-kms-context`. | Stricter. That run has every assertion of 7cc3334 again. With the default setting such an object does not converge, which is K25 and has its own expected failure. |
| `GatewayListingIT` | It also asserts the form of a marker. | Stricter. The pattern allows two fields, as the parser of 7cc3334 does. No older gateway is run. |
| `DefaultCommitterIT` | A test that two tasks may write one name became a test that the second is refused. | The old test accepted the loss of a committed task's file. Its other assertions, that a replaced attempt's files and directories disappear, are in `AtomicCommitterIT.retryReplacesAnAttemptThatCommittedWithoutReportingSuccess`. |
| `DefaultCommitterIT` | Its directories are under `/tests`, not the root. | Equal. A client creates each output's parent in both cases. |

[Entry 704](704-planted-prune-defect-was-masked.md) has the check of the pruning scenario, and [entry 310](310-delayed-gateway-request.md) that of the three new failures of s3-tests.
