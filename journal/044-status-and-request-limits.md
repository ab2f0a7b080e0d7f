# Observed lag, rename progress and decoded size

**Lag.** A probe object would break the promise that nothing else of ours stays in the bucket, and rewriting the ownership
object would undo a takeover. Nodes watch a key that the reconciler has just changed, whose claim keeps it stable.

**Renames.** A list in the memory of the node that took the rename is lost in exactly the interesting case, and a row for
each rename costs every commit. The status request samples the work tables and counts the subtree. The first version
reused a result for ten times its duration. The browser test then showed no renames, because a count had failed slowly
during an outage just before. Failures are no longer kept, and the reuse follows the number of rows.

**Decoded size.** We assumed that limiting a request to 5% of the heap bounded its cost. Three million empty nested
messages are 6 MB, and ended a node with a 128 MB heap before any right was checked. Large requests are now scanned
for their object count first. Many concurrent requests just under that limit are still bounded only by their bytes.
