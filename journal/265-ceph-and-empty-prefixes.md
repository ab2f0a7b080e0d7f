# 265: What Ceph ignores, prefixes without objects, and the check of a new cluster

**Ceph.** Renames had worked on Ceph 16.2.15, so we expected `store check` to pass. Two probes failed.

| answer, confirmed with boto3 | change |
| --- | --- |
| `x-amz-copy-source-if-match` is ignored. The server reads `x-amz-copy-if-match`, and only for a whole object. | That header is sent too. Each part copy is followed by a conditional HEAD of its source, before the upload is completed. |
| (By the probe only.) The completion of an aborted upload gets a 500. | The probe accepts any failure, if a HEAD then finds no object. |

Without the first change, a renamed file could get the bytes of a later direct write to its old key. A source that is replaced and restored during one part copy is still missed.

| when to apply it | assessment |
| --- | --- |
| Always | The simulator refuses unknown headers, and on a lagging store the HEAD would fail correct copies. |
| By a setting | Existing clusters on Ceph would stay unsafe. |
| After a reply whose request id has Ceph's form | Chosen. If a proxy removes the id, the probe fails. |

**`fsck` on versioned MinIO** reported each removed directory as an unindexed object, because its common prefix stays listed. The pruner already looked for an object under such a prefix.
Both sources of that finding now do, with one LIST for each candidate.

**`listguard server`** did not probe, because a node with an empty disk may be a replacement (262). The cluster's ownership object tells the two apart with one LIST.
Probing in the background would not wait for a store that starts later, but the data directory would exist by then, and a restart would skip a failed check.

The simulator has these behaviors as `simulator.quirks`. They replace two imitations in test code. It does not imitate SeaweedFS's key order, which `store check` refuses, or missing XML fields, which `StoreVariationsTest` covers.
