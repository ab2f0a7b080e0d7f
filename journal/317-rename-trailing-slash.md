# A rename ignored trailing slashes

ID: gateway 10. Found by: an independent tester (a model).

- **Symptom.** A rename to `report/` replaced the file `report`.
- **Cause.** Both keys were parsed to one path.
- **Fix.** With a slash on either key, the source must be a directory. `If-Match` on such a destination is refused.
- **Test.** `GatewayRequestsIT.renameWithATrailingSlashTouchesNoFile`.
- **Cost.** None.
