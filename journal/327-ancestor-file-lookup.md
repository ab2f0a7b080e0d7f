# A restricted gateway returned a file outside its rights

ID: clients 11. Found by: an independent tester (a model).

- **Symptom.** A right on `/d/secret/public` let it read the file `/d/secret`.
- **Cause.** The index allowed the lookup of any ancestor of a grant.
- **Fix.** It refuses one that finds a file.
- **Test.** `GatewayUsersIT.fileAtTheAncestorOfAGrantCannotBeLookedUp`.
- **Cost.** None.
