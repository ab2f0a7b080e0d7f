# Merged listings at a timestamp before the store's answer

## Problem

The starting design takes T0, lists the store, takes T, and reads the index at T. That cannot make
one snapshot of a recursive or paged listing: the store is read again after T, for the next
directory or on another node.

## Options

1. Read the whole tree from the store before taking T. Memory is unbounded, and a continuation token
   is tied to one node.
2. Fix T first, and fail if an unindexed name was written later. Any create in a merged directory
   would then fail its listings.
3. Fix T first, and decide each such name by its **first write** after T. A mutation adopts what
   the store has, in a transaction of its own, before it changes a name. So if the first write is an
   adoption, the name existed at T with that entry; otherwise it did not exist.

We use 3 for every merged listing, so there is one code path. The store's answer still counts only
for names whose slots were empty from T until after that answer. The shards' history already held
what is needed: the slot that a name's second write replaced. If the directory moved, or its history
is unavailable, the listing fails with `SNAPSHOT_EXPIRED`.

## Evidence

`ListingPropertiesTest` passed 600 seeds, with splits, restarts, pauses, lost messages and tombstones
pruned right after each delete. With one safeguard removed, it fails at these of its 60 seeds:

| removed | first failing seed |
| --- | --- |
| ignoring the store for names written after T | 0 |
| restoring names adopted after T | 0 |
| using the first write, not the last | 0 |
| reading tombstones at T, not at the latest timestamp | 0 |
| checking the first unindexed name above a store-only directory | 2 |
| checking that the directory has not moved | 1 |
| not joining a read that began before the request | 0 |
| not continuing a listing from a newer cached one | 15 |
| finding the directory `a` when resuming after `a-b` | 0 |
| holding `a/` back when a scan batch ends before `a-b` | none; `sortsDirectoriesAcrossScanBatches` was added and fails |

## Left open

A page of a merged directory reads all of the directory's store keys that match the name prefix.
Stopping at the page's end is not enough, because `x/` hides the earlier key `x`, and the marker
`x_$folder$` comes after the key `x/` that it stands for. A node keeps the result between pages.
