# A repeated key or a trailing comment silently changed a setting

**Found by** an independent tester (a model).

**Symptom.** Of two lines for `store.lag-bound`, the first was ignored. A comment after `node.data-directory` became part of the path.

**Cause.** `java.util.Properties` keeps the last value, and has only whole-line comments.

**Fix.** Both are errors that name the key or the line.

**Tests.** `SettingsTest.rejectsAKeyWithTwoValues` and `rejectsACommentAfterAValue`.

**Cost.** A file that overrides a key by repeating it must be edited. In a value, a `#` after a space is written `\#`, as generated files already do.
