# One S3 server for the simulator and the gateway

**Problem.** Both need S3's server side: signatures, `aws-chunked` bodies, ranges, conditions, listings and multipart uploads. The
simulator's model is also needed without sockets, in the seeded simulation.

**Decisions** (reasoned; the alternatives were not built).
- *A backend of readers and writers.* COPY, part copy, ranges and conditions are written once above it. The cost is that the
  simulator copies bytes where it could share them, and that the gateway streams a copy through itself.
- *Keys spread by hash, with forwarding.* Key ranges would make a LIST local, but put a hot directory on one process. Clients
  have one endpoint, so that process still parses every request: it used 2.3 cores to the other's 1.0 during a preload.
- *Lag as two settle times per version,* one for listings and one for reads, with a draw per request until then. Delayed queues per
  replica would need threads and would not survive a restart.
- *Generated objects numbered in key order.* A lookup is a binary search over a function, and a stored version shadows the result.
- *The gateway deletes directories that it has emptied.* If they stayed, `aws s3 ls` would show a prefix after `rm --recursive`. The
  cost is one more mutation per delete, and a failed `close()` for a Hadoop stream that is open in such a directory.

**What failed.** The server first signed the request's raw path. A PUT of `job//x` through the AWS SDK then got 403 instead of 400.
Decoding the path and encoding it again fixed that. Entry 029 has three more faults that other clients found.
