# Wire versions

**Problem.** 0.1.0 and its successor both sent wire version 2, so they formed one cluster, and an old node deletes objects that a
new one keeps. The handshake compared one number for equality, so any later change would also have needed a full stop.

| option | result |
| --- | --- |
| Raise the one number | Refuses old nodes, but also every old client and gateway. |
| Add the release to the cluster fingerprint | Only Raft messages carry it, so an old node could still coordinate transactions and reconcile through new leaders. The error would blame the address. |
| A range in the handshake, with another accepted range on each port (chosen) | The peer port takes 3, and the client port 2 to 3. |

**Which end of the range goes in the old field.** With the minimum there, a 0.1.0 server would accept a new client and silently ignore
`expected_etag` and the marker policy of its deletes. With the maximum, it refuses the client. So field 1 is the maximum.

**A handshake is not enough.** It misses a cluster that is rolled back as a whole, or a rolled-back node that forms a quorum with one that was never
upgraded. So a new node rewrites the format in the `identity` file, which 0.1.0 checks. Later releases get the same protection from the topology's
wire version, which rises only when all members support it, so a half-finished rolling upgrade can still be undone.

No behavior depends on the negotiated version yet: the client requests of version 3 are a superset of those of 2.
A rolling upgrade between two real releases therefore cannot be run yet, and the tests use servers with other ranges.
