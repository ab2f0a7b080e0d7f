# A late request started a second import

**ID:** a lead of tools-b. **Found by** an independent tester (a model), from reading. Shown in the simulated cluster.

**Symptom.** A copy of the request that arrived after `import` had returned imported the path again. It listed a later direct write, which an authoritative directory must hide.

**Cause.** Each request [starts its own import](462-second-import.md), and nothing identified a copy.

**Fix.** The command sends a random token, which the transaction that starts the import records. A request with a recorded token starts none.

**Test.** `ImportTest.lateCopyOfARequestImportsNoLaterDirectWrite` failed without the fix.

**Cost.** One row with a 9-byte key for each `import` command, which is never removed.
