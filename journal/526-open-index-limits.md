# gateway 12, K35, K24, K31, K17: Why they stay open

These were analyzed, and nothing was built for them.

**gateway 12 and K35.** An exact refusal needs the longest path under the source. Reading it takes time in proportion to the subtree, and misses concurrent creates and a merged directory's keys.
Storing it needs a write to every ancestor at a create, and a backfill. A bounded read at every lengthening rename would slow all of them and still miss large trees.

**K24.** Each partition has one history horizon, and its history is keyed by time so that it expires by a range delete. A pin for one subtree needs another key order, and the subtree's directory ids.

**K31.** `rm -r 'DIRECTORY/*'` arrives as one delete for each child, which is also how a job drops or overwrites a partition. Refusing only the last child, as the test asks, would save one child, and refuse the overwrite of a table.

**K17.** `x` beside `x/`, and an empty or `..` name, have no path in a file system, so Hadoop cannot show them. The gateway would need a second namespace by key. The listing's block format has no field for the storage class.

**Markers at a listing's snapshot.** From reading: an adopted marker is a row without history, so a later page can omit the marker of a non-empty directory that was deleted after the first page. It was not reproduced.
