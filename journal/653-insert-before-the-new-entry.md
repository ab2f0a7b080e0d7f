# An insert between an overwrite's files and its entry mixes two formats (open)

ID: review-h 3. Found by: an independent tester (a model).

- **Symptom.** `saveAsTable` replaced a Parquet table by one of another format. An insert committed just after the new files appeared. Both succeeded, and the table had files of both formats.
- **Cause.** The overwrite replaces the directory before the entry, so the insert's check (entry 650) still finds the old entry.
- **Not built.** The insert must tell this from an `INSERT OVERWRITE`, after which it has to succeed. The overwrite could keep a marker beside the table until its entry exists, but a killed driver's marker would refuse every later insert.
  No attempt was made.
- **Test.** `ConcurrentSparkJobsIT.insertBetweenTheFilesAndTheEntryOfAnOverwriteAddsNoFileOfTheOldFormat` is expected to fail.
