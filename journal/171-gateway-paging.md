# Paging through the gateway

## A start inside a common prefix

The index sorts `day=1/` before `day=1/a`, so a listing of one level that started after `day=1/a` omitted the prefix, although `day=1/b` existed.

| option | result |
| --- | --- |
| Always include the prefix | Wrong if it has no later key. |
| Probe it with a second listing | Two snapshots: a file that is renamed into the prefix between them is in neither. |
| Group a recursive listing | Right, but a request for each large prefix. Used for delimiters other than `/`. |
| One recursive entry, whose token continues the listing of one level | Chosen: one snapshot and one more request. |

The comparison with a model of S3 also covers page lengths. Directories used up entries of a recursive page, so a single call with the default `max-keys` could return
a truncated page for fewer than 1,000 objects. Pages are now filled. The model's one failure was a key with U+10FFFF right after a common prefix, which the old way to skip a prefix did not skip.

## Version 1

`NextMarker` carries the token after the last key. botocore prefers it to the last key, with or without a delimiter.

A loop that sends the last key remains exposed. Its request is byte for byte the first request of a reader that resumes from a bookmark, and that reader is promised a current listing.

| option | why not |
| --- | --- |
| The gateway remembers the token of each page's last key | Behind a load balancer, a reader whose first page came from another gateway gets an older reader's snapshot, and misses acknowledged files. That trades a rare wrong answer for another. |
| Refuse a marker whose key no longer exists | Breaks every loop that deletes while it lists, and misses a rename of an earlier directory. |
| Refuse a page with a file that the remembered snapshot lacks | Works only if both pages reach one gateway, reads each page twice, and misses files created during the listing. |
| Refuse every plain marker | Breaks correct programs on prefixes that nobody renames. |

None of these was built. No timings were taken.
