# tools 1: One unprotect applied twice and removed a later protection

An independent tester (a model) found it on real processes. A paused node held a copy of the request, and ran it after the retry had succeeded and the path had been protected again.

**Cause.** Admin requests have no request id. They are idempotent only while nothing else changes.

**Fix.** `protect` and `unprotect` send a random `change_token`. The row of the protections keeps the last 4,096, and a request whose token is there changes nothing.

**Test.** `ProtectedPathsTest.lateCopyOfAnUnprotectKeepsALaterProtection`.

**Cost.** Up to 32 KiB of the row's 1 MiB. An older CLI sends no token.
