# 240: An independent promise check with direct writers

Earlier checks had no producer that bypasses ListGuard, no job that starts twice and no restore. This one was written from the brief and
the documents by a model that wrote none of the product. Its programs are in [experiments/promise-check](../experiments/promise-check).

## Promises and how each was checked

| promise | source | check |
| --- | --- | --- |
| An acknowledged call shows in every later listing, lookup and read. A removed path never reappears. | brief, G1, G2, G7 | Each write has unique bytes. Each listing is compared with a model: after every call, when idle and after an import. |
| A rename or a batch is atomic, and a listing is a snapshot. | brief, G4, G6 | Readers on every node must see a state between the last acknowledged and the last started call. |
| Nothing is answered without a quorum. | brief, G5 | No answer lies inside an interval in which two nodes were down. |
| The bucket converges, and hidden objects are reported. | G8, adoption.md | The bucket is compared with the listing, and the rest with `import`, `fsck` and the backlog. |
| No bytes or attributes are lost. A direct write ends as the table says. | G9, gateway.md | Every version that no call removed is read from the bucket. 25 fixed scenarios. |
| A table has the files of its successful jobs in commit order, and no reader sees part of a job. | spark.md | Three concurrent Spark 4.3 jobs, often the same one twice. All listings must fit one serial order. |
| A backup survives a node's failure. A restore can be repeated, keeps unchanged files with their ETags and dates, and revives nothing. | backup.md | A node is killed during the backup, and the command and a node during the restore. |

The faults are kills and pauses of one, two or three index nodes and of the gateway, at a lag bound of 2 s.
Not checked: G3, network and disk faults, lag past the bound, `recover`, catalog tables, a killed Spark driver, Spark 3.5, and scale.
The 8 cores were shared, at a load average of up to 95, so the runs are short and many calls timed out.

## Results

| commit | check | faults | checked | result |
| --- | --- | --- | --- | --- |
| c5a2355 | `direct` | 4 | 51 subtrees | 48 violate, with lost attributes, missing and reappeared files. So the check can fail. |
| c5a2355 | `spark` | 5 | 12 groups of jobs | All violate, because the default committer was not atomic. |
| 7e14e0b | `restore`, twice | 10 | 289 subtrees, 1,570 direct writes, 427 acknowledged calls | P9 |
| 7e14e0b | `direct`, worst-case lag | 9 | 115 subtrees, 707 direct writes, 325 acknowledged calls | P9, and two stated limits |
| 7e14e0b | `spark` | 21 | 104 groups | P8 in 21 |
| c2b1780 | `scenarios` | 0 | 25 | P10, P11; 23 pass |
| c2b1780 | `spark` | 18 | 96 groups, 288 jobs, 2,302 listings | none |
| c2b1780 | `listings` | 7 | 461 mutations, 59,058 reads | none |
| c2b1780 | `restore`, worst-case lag | 5 | 84 subtrees, 618 direct writes, 321 acknowledged calls | P10, and a stated limit |
| c2b1780 | `direct`, conditions honored, 2% store errors | 11 | 107 subtrees, 870 direct writes, 534 acknowledged calls | P11, and a stated limit |
| c2b1780 | the same for 45 s, with retried reads | 3 | 45 subtrees, 359 direct writes, 160 acknowledged calls | none |
| 2ea07b8, on 32 vCPUs | `scenarios`, `spark`, `listings` | 0, 13, 6 | 25; 68 groups; 36,645 reads | none |
| 2ea07b8 | `direct` | 11 | 101 subtrees, 837 direct writes, 550 acknowledged calls | none |
| 2ea07b8 | `restore`, worst-case lag | 6 | 81 subtrees, 654 direct writes, 423 acknowledged calls | P12 |
| 15f90ad | `restore`, worst-case lag, twice | 13 | 170 subtrees, 1,353 direct writes, 843 acknowledged calls | none |

The rows from 2ea07b8 on were run by the author of the fixes, with one change to the programs: the gateway had begun to list the markers of empty directories,
which the model took for unknown files. All 66 reports of the first two runs named such keys, and the model now leaves them out.

## Violations

| id | what happened | fate |
| --- | --- | --- |
| P1, P2 | Objects under the old prefix of a renamed or deleted directory were exposed or lost. | Fixed. |
| P3 | A client's overwrite of a direct object that was not listed yet never reached its key. | Fixed for most timings. It remains within W and in an authoritative directory, where `await-converged` names it. |
| P4 | A gateway PUT created an authoritative directory over an unlisted direct object, and hid it until an import. | Not fixed. It became a row of the contract, and the scenario now requires the object after an import. |
| P5 | A rename lost the tags of an empty marker. | Fixed. |
| P6 | A rename after an identical direct rewrite left the source in the bucket, and showed the old attributes. | The bucket is fixed. The old attributes became a row of the contract. |
| P7 | The gateway removed a just renamed directory whose marker had content, which stayed at its old key. | Fixed. |
| P8 | An RDD job added its rows to a partition that a SQL job had published meanwhile, because that had no `_SUCCESS`. | Fixed. |
| P9 | `import` did not name a hidden object under a removed directory, or one that blocks a copy. | Not fixed. `fsck` and `await-converged` name them, and adoption.md now says so. |
| P10 | An import listed a hidden object of a recursively deleted directory, once a later direct write shared a subdirectory with it. | Fixed (158). |
| P11 | An overwrite within W of a gateway delete kept the tombstone of the removed parent. Later direct writes under it stayed hidden, also after an import, and nothing named them. | Fixed (158). It had shown in 28 of 40 directories. |
| P12 | After a restore, a hidden object of a renamed directory was listed at its old key. | Fixed (158). |

The other stated limit that occurred: a delete that timed out just after a direct overwrite left the file unreadable until an import.

## Changed tests

Every existing test that changed since c5a2355 is as strict as before, or follows a documented change of behavior. The simulation's model excuses more than the documents do:

- Any reported problem under a top-level name excuses unreadable and uncopied files under that whole name. That is how it missed P3.
- The final check skips empty markers. That is how it missed P5.


`mayBeAdopted` covered every operand of a rename or delete. Seven refused calls showed that the product does not need that, so it now covers only slow calls.

## Mistakes of the check

- It first read only the output of `import`, and required a `_SUCCESS` file to be copied while a sibling was blocked.
- It reported 14 losses on a store with 2% errors, because its own reads were not retried. The objects were in the bucket.
- It first killed `restore` at its first line of output. The output is buffered, so the restore had ended.
