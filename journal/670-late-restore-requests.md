# Late requests of a restore changed a later attempt, or the restored cluster

**ID:** tools-c 1, and a lead of tools-b. **Found by** independent testers (models).

**Symptom.** A late copy of `begin_restore` made the running command fail with "Another command has resumed this restore".
A request whose node paused after its check could write a page or a tombstone into a later attempt, finish that attempt's partial index, or replace a protection after the restore had ended.
On real processes, such a page listed files again that clients had deleted after the restore.

**Cause.** Every `begin_restore` began an attempt. Of the other requests, only the erase and the retained tombstones had [a condition](562-late-erase-request.md), and the end of the restore did not break it.

**Fix.** The command gives its attempt a random id, and the index keeps those ids. A copy of the current attempt's request gets the recorded answer, and that of an earlier attempt is refused.
Each transaction that writes entries, rows or protections, and the one that ends the restore, requires that no attempt, phase or end has come since its request's check.

The condition is a path check, because a condition on a row locks it, and 16 pages are written at a time. The import of tokens has none: a second import changes no valid token.

**Tests.** `RestoreTest.aLateCopyOfTheBeginRequestDoesNotFailTheRunningAttempt`, `aRequestThatIsPausedAfterItsCheckChangesNothingInALaterAttempt` and
`aRequestThatIsPausedAfterItsCheckChangesNoProtectionAfterTheRestore` failed without the fix.

**Cost.** One more transaction in a restore. If an interrupted command's only `begin_restore` arrives during a later command, that command still fails, and must be repeated.
