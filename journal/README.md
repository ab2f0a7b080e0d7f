# Journal

Each entry records one decision, with the options that were tried and their numbers. Entries describe the code of their time; [the manual](../docs/README.md) describes today's.

## Goals and the first design

- [001](001-main-job-and-target.md) Main job and target
- [002](002-namespace-and-file-bytes.md) How names and bytes are stored
- [003](003-ordering.md) Ordering across partitions
- [004](004-raft-library.md) Raft library
- [005](005-s3guard.md) What S3Guard did, and where ListGuard differs
- [006](006-leaders-decide.md) Leaders decide, and logs hold plain row writes
- [007](007-timestamps.md) A timestamp is one number that also measures time
- [008](008-baseline.md) The baseline

## Ordering and transactions

- [012](012-ordering-variants.md) Ordering variants and the split's fan-out
- [081](081-split-under-overload.md) A split under 5,000 writers
- [110](110-release-storm.md) Three faults that only a slow network showed
- [125](125-deferred-prepares.md) A rename with one append
- [142](142-split-policy.md) The split threshold and fan-out (not changed)
- [150](150-reservations.md) Reservations for large batches
- [251](251-sealed-directories.md) Sealed directories
- [252](252-first-split.md) The stall at a hot directory's first split
- [253](253-shared-read-index.md) Reads from the local replica, behind one shared read index
- [254](254-pacing-rule.md) One pacing rule, and the client's deadline
- [256](256-client-routing.md) Clients that send a write to its partition's leader (not adopted)

## Replication and storage

- [015](015-power-loss.md) A real power loss
- [017](017-compaction.md) Compaction
- [030](030-transport-and-elections.md) Raft transport and elections
- [031](031-shared-log.md) The cost of append and confirm
- [032](032-restart-rule.md) The restart rule
- [033](033-rows.md) Rows in RocksDB
- [034](034-membership.md) Membership changes
- [035](035-discovery.md) How clients find added nodes
- [036](036-stalled-replication.md) A follower that never caught up
- [037](037-failover-gap.md) The wait after a node fails
- [038](038-failover-at-peak.md) Failover at peak load
- [140](140-log-writes.md) The log's disk writes (not changed)
- [141](141-native-memory.md) Native memory
- [220](220-own-raft-core.md) A Raft core that the node drives (not adopted yet)
- [221](221-raft-simulation.md) Reviewing and simulating the Raft core
- [300](300-wire-versions.md) Wire versions
- [301](301-rebuilding-failed-nodes.md) Rebuilding a failed node

## Load, CPU and benchmarks

- [009](009-overload.md) The first runs at full client counts collapsed
- [010](010-roofline.md) The roofline of the index
- [011](011-threads-and-pacing.md) Threads and pacing
- [014](014-cpu-starvation.md) The collapse under CPU starvation
- [016](016-one-machine-profile.md) What limits the one-machine profile
- [018](018-separate-machines.md) Index nodes on machines of their own
- [019](019-poll-pacing.md) Fewer wake-ups of the event loops (rejected)
- [045](045-large-index.md) First figures for a large index
- [054](054-peer-comparison.md) A comparison that every peer finishes
- [080](080-scale-scenarios.md) Scale scenarios
- [126](126-lookup-cost.md) Thread hops and the cost of a lookup
- [230](230-production-profile.md) The production profile
- [231](231-generator-cost.md) The load generator's CPU time
- [232](232-store-and-client-cost.md) The CPU time of a store request
- [250](250-cpu-accounting.md) Where the index's CPU goes
- [255](255-collectors.md) The collectors set the p99

## Listings

- [056](056-trees-globs-and-bulk-deletes.md) Trees, globs and bulk deletes
- [060](060-listing-encoding.md) Listing encoding: name templates, no compressor
- [061](061-content-addressed-blocks.md) Repeat listings: blocks named by their content
- [062](062-merged-snapshots.md) Merged listings at a timestamp before the store's answer
- [063](063-listing-cost.md) First measurement of the cost of a listing
- [064](064-large-merged-listings.md) Large merged listings under many readers
- [065](065-cold-loads.md) Cold loads: shards return blocks
- [066](066-listing-roofline.md) The roofline of a cached listing
- [135](135-paged-scans.md) The cost of a listing page
- [151](151-deleting-while-paging.md) Deleting each page while paging
- [235](235-key-ranges-for-any-name.md) Key ranges for any style of name

## Reconciler and import

- [046](046-import-speed.md) Importing 100 million entries
- [070](070-reconciler-rows.md) The reconciler's rows
- [071](071-reconciler-tests.md) What the reconciler's tests found
- [072](072-reconciler-cost.md) The cost of a file's life
- [073](073-convergence-and-lag-violations.md) Convergence, and pruning past the lag bound
- [111](111-directory-rate.md) Pacing the reconciliation of one directory
- [155](155-empty-parents-and-store-windows.md) Empty parents, and windows of a merged directory
- [156](156-dating-removals.md) Dating deletes and renames by the store's clock
- [157](157-retained-tombstones.md) Retained tombstones, and hidden objects
- [160](160-late-requests.md) Requests that outlive their signature
- [161](161-attributes-of-copies.md) Attributes of copies
- [192](192-one-commit-per-staging-key.md) One commit per staging key
- [280](280-paged-directory-walks.md) Walking a directory a page at a time
- [281](281-reconciling-by-range.md) Reconciling by range instead of by file
- [302](302-import-runs.md) Importing sorted runs

## Clients, Hadoop and Spark

- [040](040-rpc-layer.md) One RPC layer for clients, peers and Raft
- [050](050-client-retries.md) Client retries and failover
- [051](051-atomic-committer.md) The atomic committer
- [052](052-hadoop-paths.md) Creating Hadoop paths in a listing
- [053](053-large-files.md) A 6 GiB file in a 256 MiB heap
- [055](055-interface-overhead.md) The cost of each interface
- [180](180-save-mode-at-commit.md) The save mode at the commit
- [181](181-default-committer.md) The atomic committer as the default
- [233](233-hadoop-listing-cost.md) The cost of a listing through Hadoop
- [234](234-waiting-for-a-path.md) Waiting for a path
- [236](236-client-latency.md) Latency through Hadoop and the gateway

## Stores and the gateway

- [020](020-simulator-and-gateway.md) One S3 server for the simulator and the gateway
- [021](021-store-cost.md) The simulator was the bottleneck
- [029](029-external-s3-clients.md) What real S3 clients found in the gateway
- [170](170-refusing-unknown-inputs.md) Refusing the inputs that the gateway does not implement
- [171](171-gateway-paging.md) Paging through the gateway
- [260](260-directory-markers.md) Directory markers in the gateway
- [261](261-store-access.md) Credentials, addressing, and what real stores answer
- [262](262-store-check.md) Checking a store, and the demo on a real one
- [265](265-ceph-and-empty-prefixes.md) What Ceph ignores, prefixes without objects, and the check of a new cluster
- [266](266-swift-outage.md) The demo during an outage of a Swift replica
- [267](267-s3-tests.md) Ceph's s3-tests

## Operations, security and backup

- [041](041-tokens-and-tls.md) Signed tokens, and TLS through BoringSSL
- [042](042-launcher-and-cli.md) The launcher and the command line
- [043](043-backup-and-restore.md) A logical backup, and a restore that trusts only the bucket
- [044](044-status-and-request-limits.md) Observed lag, rename progress and decoded size
- [136](136-takeover-and-recovery-gaps.md) Gaps in takeover and recovery
- [190](190-restore-of-moved-objects.md) A restore of objects that moved after the backup
- [191](191-takeover-terms.md) What a takeover waits for
- [263](263-protected-paths.md) Protected paths
- [264](264-gateway-users.md) A key pair for each gateway user

## Fault tests and simulation

- [013](013-first-hour-of-faults.md) An hour of faults
- [090](090-history-checker.md) Checking histories of a namespace
- [091](091-fault-run-rate.md) Five million checked operations in an hour
- [092](092-fault-audit.md) Do the faults take effect?
- [093](093-promise-check.md) The promise check on five and nine nodes
- [094](094-promise-check-of-large-batches.md) The promise check of large batches, windows and empty parents
- [095](095-promise-check-of-shared-reservations.md) The promise check of shared reservations and renamed merged directories
- [100](100-deterministic-simulation.md) The deterministic simulation
- [101](101-simulation-bugs.md) Bugs found while building the simulation
- [102](102-rule-removal.md) Removing each safety rule
- [112](112-failed-checks.md) Failed checks before the release
- [158](158-gaps-found-by-mass-runs.md) Gaps that the promise check and mass simulation runs found
- [200](200-direct-writers-in-the-simulation.md) Direct writers in the simulation
- [210](210-fault-run-with-direct-writers.md) Direct writers, the gateway, the committer and a restore in the fault run
- [240](240-promise-check-with-direct-writers.md) An independent promise check with direct writers
