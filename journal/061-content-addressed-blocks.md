# Repeat listings: blocks named by their content

## Problem

Half of all listings repeat one made a second earlier, possibly on another node. Meanwhile the
reconciler rewrites the object key of every file of a newly committed directory, which changes the
directory's version thousands of times and its listing not at all.

## Options

1. **Versions and entry deltas**, the starting design. The client sends a timestamp, and the node
   sends the entries changed since. Deltas are minimal. But each node must keep a log of visible
   changes, a node that loaded the directory later cannot tell the reconciler's writes from real
   ones, the client must merge and encode, and merged listings have no version. Not built.
2. **Content-defined blocks.** A block ends at a key whose hash has 8 zero bits, so all nodes cut a
   listing alike whatever their history. The client sends its blocks' digests and gets the others.

We chose 2. It has no server state per client or version, works for merged and recursive listings,
and cannot serve a stale block short of a collision in 128 bits of SHA-256. It costs 16 bytes per
block in each request (3 KB for 100,000 files) and a whole block per change. By calculation, 20
scattered changes resend about 10% of 100,000 entries, two thirds of 10,000 and all of a smaller
directory. A tenth of the mix's listings go to such directories, so that adds about 3% to its bytes.

## A directory that never stops changing

A cached listing may not be served at a timestamp before its last change. Reading again at each
request's own timestamp would stop requests from sharing work. Instead one refresh per directory
runs at the node's latest timestamp, and waiting requests move forward to it and resolve their path
again there. A request waits for at most two refreshes.

The randomized tests did not notice when that second resolution was removed, even with a workload
aimed at it, because they never reached the branch at a rename. `neverListsLaterContentsUnderOldPath`
now forces the schedule, and fails without it.
