# core-c 4: A rewrite brings a directly deleted file back under the new name (open)

**Bug.** Found by an independent tester (a model), and caused by the fix of entry 500. A producer deletes `staging/f`, a client renames the merged `staging` within L, and the producer writes `staging/f` again within about L. The renamed directory then has `f`, with the deleted bytes.

**Cause.** The store still listed and served the deleted object, so it got a fallback copy. The later object made the directory's import use that copy.

**Why no fix exists** for a rename that returns within L. Let the rename commit at time 0, and return at 3 s.

| | history 1 | history 2 |
| --- | --- | --- |
| the producer deletes `f` | at -1 s | at 5 s, or never |
| the producer writes `f` again | at 10 s | at 10 s |
| the store shows | the old object until 20 s, and then the new one | the same |
| the renamed directory must have | no `f` | the old `f`, of which only the fallback copy is left |

Both are within any lag bound over 21 s, a delete has no date, and every request gets the same answer in both. More reads cannot help: a 404 between 5 s and 10 s is possible in both too.

**The choice.** Without the fallback copy, history 2 silently loses every file of a committed directory whose producer reuses its keys. That needs no delete, and cannot be undone. History 1 needs a direct delete, a rename and a rewrite of one key within two lag bounds, and the file can be deleted again. So the fix of entry 500 stays.

**Test.** `FallbackCopyTest.objectThatWasDeletedBeforeTheRenameStaysDeletedAfterARewrite` is expected to fail.
