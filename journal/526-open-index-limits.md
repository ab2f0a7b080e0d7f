# K24, K31, K17: Why they stay open

These were analyzed, and nothing was built for them.

**K24.** Each partition has one history horizon, and its history is keyed by time so that it expires by a range delete. A pin for one subtree needs another key order, and the subtree's directory ids.

**K31 has no fix.** Hadoop's shell expands `rm -r 'DIRECTORY/*'` itself, and calls `delete` for each child. A job that drops the same partitions makes the same calls, with the same token.
A protection must allow the second, and would have to refuse the first. Refusing only the last child, as the test asks, would save one child, and refuse the drop of a table's only partition.

**K17, keys.** `x` beside `x/`, and an empty or `..` name, have no path in a file system, so Hadoop cannot show them. P39 promises that they are hidden and never deleted, so listing them would break it.

**K17, the storage class.** No listing of an authoritative directory can always be right. In one history a lifecycle rule has moved an object to another class, and in another it has not.
ListGuard gets no request in either, and such a listing may not ask the store (P118). The class that a client declared could be shown, with a new field in the listing's block format. That was not built.

**Markers at a listing's snapshot.** From reading: an adopted marker is a row without history, so a later page can omit the marker of a non-empty directory that was deleted after the first page. It was not reproduced.
