# Large merged listings under many readers

## Problem

`verify interrupted-rename --full` failed twice by timeout, with no wrong answer. One listing of 100,000
store-only files took 8.8 s, and under 2,000 readers more than 50 s. The logs do not show how that time
divided. Reading the code gave four causes that multiply:

1. 100 store pages in sequence, each followed by 1,000 slot lookups.
2. The rename adopts the directory, and a listing that found the adoption read the store again.
3. A reader waits for the running read and then for its own, and starts again after the rename.
4. A recursive page ended after 0.5 s, so the parent's first page held one entry. The first request for
   the next page took the retained directory, and every later or hedged one read the store again.

## Changes

- The store is read once per listing, and the index once after it: entries by a scan, and tombstones
  by a scan or, for at most 2,048 names, by lookups.
- A page no longer ends on time while its entries are in memory, and a retained directory stays until
  it is evicted.
- `StoreScanner` reads key ranges concurrently. LIST has no end key, so ranges given by `start-after`
  would each read up to one page too many. We use longer prefixes instead, guessed from a digit of the
  last key, plus one request for everything after them.

| 100 pages of | round trips | requests |
| --- | --- | --- |
| any names, before | 100 | 100 |
| Spark's or Hive's names | 8 | 120 |
| Trino's names | 10 | 110 |

`ListingLoad merged:100000:5` with `simulator.latency=50ms` went from 0.1 to 0.9 listings/s for one
caller, and from 2.0-2.2 s to 1.3-1.5 s of index CPU per listing. That was one run of each on 8 cores at
a load average of 14 to 53, and it measures the ranges alone: it has no adoption, index entry or next page.
The other changes have no figure of their own. Parsing the XML is now the largest cost.

With these changes, entry 065 and the new thread layout, the full scenario passed on 32 cores: 915,557 listings,
1,979 reads/s in its last phase, and no violation.

## Rejected

- **Joining a store read that began before the request** would halve the wait, and the observation rule
  allows it for changes made through ListGuard. But a direct write could then stay hidden for the lag
  bound plus the length of a read, which weakens a promise.
- **Sharing a store read between different queries**, such as a flat and a recursive one. Each query
  takes its timestamp at another instant, so they would take turns and wait twice as long. Not built.
