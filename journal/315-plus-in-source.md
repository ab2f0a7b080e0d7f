# A copy source with a space named another key

ID: gateway 5. Found by: an independent tester (a model).

- **Symptom.** `s5cmd mv` of `q1 q2.csv` copied `q1+q2.csv` and deleted the source.
- **Cause.** `+` was literal. Amazon S3 requires `%2B` for that (https://github.com/aws/aws-cli/issues/614).
- **Fix.** In a copy's source it is a space. In a rename's source, which callers encode themselves, it is refused.
- **Test.** `GatewayRequestsIT.plusInASourceNeverNamesAnotherKey`. `RequestInputsTest.sourcePathIsDecodedWhole` asserted the bug, and now expects the space.
- **Cost.** A caller must encode `+`.
