# Scale scenarios

## Problem

A rename commits in milliseconds, so a kill at a random time almost never lands between its prepares
and its resolution. The scenarios must also be able to fail, and the product may have no unsafe switch.

## Stopping a real node at a protocol step

| option | result |
| --- | --- |
| kill after a random delay | Not built: it cannot say which step it hit. `verify faults` covers random timing. |
| crash points in the product | Not built: it is an unsafe switch. |
| a proxy that decodes peer requests | Not built: it cannot see a request to a partition that the coordinator leads. |
| a breakpoint through the JDK's debug interface | Chosen. It suspends one thread of the unmodified node. |

The cost is that `Debugger` names three methods and a field of `TwoPhaseCommit` as strings. Renaming
one fails the integration test and not the compiler.

A renamed store-only directory is imported, so it is store-only for one rename. Each interruption
therefore gets a new directory.

## Removing safeguards

A Java agent in the tests replaces method bodies with Javassist. Copies of patched classes were not
used, because they would drift from the originals.
Javassist's `setBody` left record classes with a `ClassFormatError`; `insertBefore` with a `return` works.
