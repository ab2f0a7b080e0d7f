# A malformed `store.proxy` was printed with its password

**Found by** an independent tester (a model).

**Cause.** The error for a malformed value quoted all of it.

**Fix.** The error omits the text between a URL's scheme and its last `@`, and the parser's exception, which repeats that text.

**Test.** `SettingsTest.omitsThePasswordOfAMalformedUrl`.

**Cost.** None.
