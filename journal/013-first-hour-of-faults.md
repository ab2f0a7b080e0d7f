# An hour of faults

`verify faults --seed 1 --duration 1h --workers 96 --min-faults 200 --min-operations 5000000 --set replication.log-size=32MiB` at 2bd255b stopped
after 16 minutes, 116 faults and 1.96 million checked operations. It found two faults.

**A replica comparison never answered.** A node with an emptied disk got a snapshot that included the checksum entry, so it never applied that entry
and waited five minutes for it. It now refuses at once, and the client's retry appends another entry. `comparisonIsRefusedIfASnapshotReplacesItsEntry` covers it.

**The checker spent 18 minutes on one history** of 9,016 operations, 59 with unknown outcomes, and was at 3.2 million states without a verdict.

- Wrong guess: only the last reader of a file version blocked its removal. Tracking all readers gave no verdict in 45 s, and was dropped.
- 33 of the unknown mutations had been repeated and applied. Assuming that they never took effect gives a valid order in 7 s, so no answer was wrong.

The checker now tries that assumption first, and searches the whole history only if it fails.
`doesNotSearchUnknownAttemptsThatWereRepeated` reaches its step limit without that.

## The second attempt

The same command passed at 1c1a169, with 387 faults and no violation in 13.3 million checked operations: 3.66 million listings and 1.53 million mutations.
15,968 outcomes were unknown, and 122,397 calls started without a quorum. The slowest answer took 16.9 s.

The run was short of CPU on 10 cores, since every restarted node compiles its code again, and got 18 after nine minutes.
It predates deferred prepares (entry 125), admission control (014) and the choice of files for `corrupt-file` (092).
