# An insert beside a change of a JSON column's case added null values

ID: clients-d 4. Found by: an independent tester (a model).

- **Symptom.** `saveAsTable` replaced the column `ID` by `id`. A concurrent insert succeeded, and its values read as null.
- **Cause.** The commit compared lowercase names, but Spark's JSON reader matches them exactly.
- **Fix.** It compares exact names, except in Hive format.
- **Test.** `ConcurrentSparkJobsIT` (`changed_column_case`). It had a null row without the fix.
- **Cost.** A Parquet insert beside such a change fails too.
