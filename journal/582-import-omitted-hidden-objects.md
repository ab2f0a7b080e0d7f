# `import` did not name every hidden object

**Found by** an earlier promise check, as K40. An object that blocked a copy, or that was under a deleted directory, was missing from the command's list.
`await-converged` told the operator to remove the object `t/`, where the bucket had only `t//hidden`.

**Cause.** The scan dropped each name that had a slot before it looked for hidden keys, and `HiddenObjectFinder` left the keys of tombstones and of uncopied files to their tasks.

**Fix.** The scan passes on each key for which its slot does not account, and lists the objects under a deleted or renamed directory. The finder reports those that no file or pending delete owns.
The problem's text says "at or under" for a prefix.

**Test.** `ImportTest.importNamesEveryHiddenObject`, which failed without the fix.

**Cost.** An import lists each subtree that still has a tombstone, until it has found 1,000 hidden objects there.
