# An independent check of tree listings, backups and `s3a://` locations

A model that wrote none of the code tested e9135f9c. [The report](../experiments/reproductions/review-n/REPORT.md) has the seven finds and the runs.

**One find lists a removed path.** `restore bucket:latest` chose its backup by one LIST of a store whose listings lag. The test of that feature waited two lag bounds before it asked.

**The finds are in new features beside the index.** Three are in the settings of `s3a://` locations, two in backups in the bucket, and two are remainders of fixes.
[Entry 1081](1081-existing-s3a-locations.md) had named the encryption settings as untested. Writing each file with S3A too, and comparing the objects, showed all three faults.
A model check of the flat listings, subtree imports, pins and purges found nothing in 2,241 listings. Three cores carry only about five mutations a second in shared directories, so that is weak evidence about rare races.

**Wrong guesses.**

- That the first script of find 7 would show deleted backups. The replaced cluster deletes only while no backup is due, and spent its time in retries of a due one.
- That the product hung in the check of a corrupt table file. That script waited for a table tag that 1130dddc had replaced.

**Read, and found sound.** A group commit merges only repeated fields, so no member's deadline is lost. A pinned shard's row is checked after its history is read.
The one rename of a file passes through `detachEntry`, so a slot-owned key gets its row.
