# K24, K31, K17: Why they stay open

These were analyzed, and nothing was built for them.

**K24.** Each partition has one history horizon, and its history is keyed by time so that it expires by a range delete. A pin for one subtree needs another key order, and the subtree's directory ids.

**K31 has no fix.** Hadoop's shell expands `rm -r 'DIRECTORY/*'` itself, and calls `delete` for each child. A job that drops the same partitions makes the same calls, with the same token.
A protection must allow the second, and would have to refuse the first. Refusing only the last child, as the test asks, would save one child, and refuse the drop of a table's only partition.

**K17.** `x` beside `x/`, and an empty or `..` name, have no path in a file system, so Hadoop cannot show them. The gateway would need a second namespace by key. The listing's block format has no field for the storage class.

**Markers at a listing's snapshot.** From reading: an adopted marker is a row without history, so a later page can omit the marker of a non-empty directory that was deleted after the first page. It was not reproduced.
