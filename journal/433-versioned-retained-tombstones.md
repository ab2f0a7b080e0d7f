# index 2: A paged listing omitted a file that was never deleted

An independent tester (a model) found it on real processes. Between two pages, `/table` was renamed and the absent key `table/b/1` deleted. The next page lacked `b/1`.

**Cause.** The delete of an absent key writes a retained tombstone. Those rows had no versions, so the page applied it to a snapshot from before the rename.

**Fix.** An object's row records the timestamp from which it applies, and keeps up to eight earlier versions. A listing applies the versions of its snapshot.
Ignoring every row that was written after the snapshot, as the report suggested, would show a deleted object whose key is deleted a second time.
Past eight versions the oldest two are merged, which can only hide more. Rows of older builds and of a restore apply to every snapshot.

**Tests.** `StaleStateTest.laterPageIgnoresADeleteAtThePathThatItsDirectoryHasLeft` failed without the fix. `laterPageKeepsAnEarlierDeleteOfAKeyThatIsDeletedAgain` guards against the simpler fix.

**Cost.** Two new fields in `RetainedTombstone`.
