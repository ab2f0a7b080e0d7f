# Journal

Each entry records one decision or bug, with the options that were tried and their numbers. Entries describe the code of their time; [the manual](../docs/README.md) describes today's.

## Start here

| entry | why it matters |
| --- | --- |
| [001](001-main-job-and-target.md) | The job that everything is measured by |
| [002](002-namespace-and-file-bytes.md) | Why a file's name and its bytes are stored apart |
| [003](003-ordering.md) | How a listing and a rename are ordered across partitions |
| [005](005-s3guard.md) | What S3Guard got wrong |
| [006](006-leaders-decide.md) | Why logs hold plain row writes |
| [032](032-restart-rule.md) | Why a restarted node may not vote at once |
| [900](900-where-the-time-goes.md) | The cost of a file against the limit of the hardware |
| [920](920-slot-blocks.md) | Blocks of names, with the history as their redo log |
| [950](950-write-feed.md) | How a node validates a listing in one round |
| [961](961-directory-modes.md) | Shared and exclusive directories |
| [992](992-overwrites-are-staged-or-refused.md) | Why an overwrite is staged or refused |
| [1000](1000-few-hot-loops.md) | Why few busy threads are cheaper than many idle ones |
| [1180](1180-profile-at-full-size.md) | Where the time goes, and how much machines differ |
| [1280](1280-two-billion-entries.md) | Two billion entries on fifteen machines |
| [1282](1282-twelve-machines-at-real-lag.md) | What limits twelve nodes |

The rest is grouped by mechanism, oldest first. A bug's entry has the id under which it was found; [1250](1250-names-of-known-issues.md) maps the ids of the open ones to the [known issues](../docs/known-issues.md).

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
- [1021](1021-group-commit.md) Small transactions share a commit
- [1102](1102-one-follower-confirms.md) One follower confirms a timestamp
- [1105](1105-cached-source-lost-its-condition.md) A cached rename source lost its condition
- [1121](1121-placement-and-two-phase-commits.md) Placement of small directories, and the cost of their commits
- [1220](1220-renames-without-appends.md) A rename under load needs no append in its partitions
- [1221](1221-sequential-writers.md) Sequential writers are paced at 16 ms
- [1222](1222-rows-of-a-small-directory.md) What keeps a directory of 8 files above 15 row writes
- [1230](1230-split-of-a-burst.md) The split of a directory in a burst

## Slots and the write path

- [920](920-slot-blocks.md) Slots in blocks, with the history as their redo log
- [921](921-migration-through-the-log.md) The migration runs through the log
- [922](922-result-blocks.md) The results of a batch share a row
- [930](930-compressed-rows.md) Compressed claims, releases and prepares
- [931](931-packed-rows.md) Ownership rows and retained tombstones in blocks
- [940](940-leaders-plan-single-file-operations.md) The leader plans creates and deletes of single files
- [942](942-forwarding-per-tick.md) One packet per peer and tick, and one audit sync
- [943](943-merged-releases.md) One release row for the deletes of a batch
- [1010](1010-slot-owned-keys.md) A staging key that its slot owns
- [1011](1011-operations-across-a-split.md) File calls stay operations across a split
- [1012](1012-block-hints.md) Hints for cold lookups, and the oldest dirty position
- [1111](1111-cost-of-a-log-entry.md) A log entry costs 1.8 ms, so write half as many
- [1211](1211-random-knobs.md) Thirteen kinds of pacing in one run

## Replication, storage and membership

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
- [1030](1030-cost-below-the-index.md) The cost below the index
- [1031](1031-a-rebuild-that-ends.md) A rebuild that ends
- [1032](1032-table-files-of-a-large-index.md) Table files of a large index

Bugs:

- [370](370-corrupt-snapshot-metadata.md) Corrupt snapshot metadata rolled a group back
- [371](371-corrupt-table-in-snapshot.md) Snapshots copied a corrupt table file to every replica
- [372](372-large-entry-blocks-election.md) A log entry over 16 MiB left a partition without a leader
- [376](376-small-cluster-node-add.md) A cluster with fewer nodes than `cluster.replicas` could not add a node
- [377](377-node-add-without-replicas.md) `node add` succeeded with no replica moved
- [378](378-failed-start-clears-mark.md) A failed start made the next one count as a reboot
- [379](379-lost-disk-during-removal.md) One lost disk could lose writes during a removal or a rebuild
- [380](380-restart-rule-waits.md) The restart rule stops a group that has a majority
- [490](490-lost-groups-founded-again.md) Nodes with empty disks founded their groups again
- [491](491-leaving-node-blocks-election.md) A leader's failure at the end of a move left its group without a leader
- [563](563-slow-coordinator-never-commits.md) A slow node committed no transaction over several partitions
- [567](567-downloaded-snapshot-without-checksum.md) A follower took an intact download for a corrupt snapshot
- [569](569-membership-on-a-loaded-machine.md) `verify membership` has failed calls on a loaded machine
- [671](671-late-confirm-disk.md) A late `confirm-disk` confirmed the disk of a later process
- [810](810-reversed-move-towards-a-lost-node.md) A reversed replica move waited for a lost node

## Listings and lookups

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
- [950](950-write-feed.md) The write feed replaces the read index
- [951](951-cost-of-a-read.md) What a read costs, and lookups from memory
- [952](952-tree-pages.md) Cached pages of recursive listings
- [1000](1000-few-hot-loops.md) Few hot event loops
- [1001](1001-cost-of-a-call.md) What a call costs on a hot loop
- [1040](1040-flat-and-batched-tree-listings.md) Flat and batched listings of trees
- [1042](1042-huge-directories-and-gateway-pages.md) Huge directories and gateway pages
- [1100](1100-paths-as-text.md) What a call costs at full size, and paths as text
- [1101](1101-whole-directories.md) Lookups from whole directories
- [1103](1103-fewer-threads.md) Fewer threads and wake-ups, without a gain
- [1104](1104-twelve-nodes.md) Why a load costs more on twelve nodes
- [1200](1200-spare-nodes.md) A light load stays on few nodes
- [1201](1201-rounds-of-closed-loop-callers.md) Timestamp rounds of callers that wait for each reply
- [1202](1202-key-number-through-hadoop.md) What limits the key number, through Java and through Hadoop
- [1130](1130-progress-of-a-partition.md) One log index for a whole partition
- [1131](1131-bursts.md) What a burst of `partitions` needs
- [1132](1132-first-listing-of-a-large-tree.md) The first listing of a large tree, and lookups of unused names

Bugs:

- [430](430-dropped-shard-refuses-stale-handle.md) index 1: A deleted directory's other clients could not write at its path
- [431](431-keys-bound-to-a-renamed-directory.md) index 3: Concurrent puts failed after another client renamed their directory
- [432](432-marker-delete-at-stale-timestamp.md) index 4: An acknowledged delete of an empty directory left it listed
- [433](433-versioned-retained-tombstones.md) index 2: A paged listing omitted a file that was never deleted
- [434](434-old-gateway-in-protected-directory.md) operator 2: A 0.1.0 gateway deleted the files of a protected directory
- [435](435-unlisted-delete-in-protected-directory.md) gateway 7: A delete in a protected directory hid a producer's new file
- [436](436-merged-snapshot-outlasts-changes.md) K20: A paged listing of a merged directory expired after a delete or a split
- [437](437-decoded-requests-in-flight.md) K28: Concurrent requests could exhaust a node's heap
- [438](438-split-before-a-large-batch.md) index 5: The split after a large batch blocked the directory's writers
- [439](439-locks-after-a-failed-commit-request.md) K23: Locks stayed after a commit request had failed
- [440](440-return-after-the-cutoff.md) K4, K11 (b): A rename or delete covered direct writes that followed its return
- [441](441-late-unprotect.md) tools 1: One unprotect applied twice and removed a later protection
- [442](442-rename-past-the-path-limit.md) gateway 12: Renames made a path longer than any request can name
- [443](443-fallback-copy-of-a-renamed-file.md) K3: A renamed file was lost when its producer reused the old key
- [520](520-new-directory-hides-a-write.md) K11 (a, c): A new directory hid a producer's earlier write
- [521](521-stale-rename-adopts.md) A refused rename adopted its destination
- [522](522-unrelated-batch-refuses-paging.md) clients-b 4: A job's commit refused the paging of another table
- [523](523-merged-directory-above-the-key-limit.md) K22: A merged directory of over 1,000,000 keys could not be listed
- [524](524-absent-delete-has-no-retry-token.md) A delayed attempt of a delete that had found nothing undid later writes
- [525](525-top-level-removals-wait.md) K11 (b): The removal of a client's top-level path hid a later write
- [526](526-open-index-limits.md) K10, gateway 12, K35, K24, K31, K17: Why they stay open
- [527](527-earlier-write-import-adds-deleted-files.md) review-c 1 and 2: The import of earlier writes added deleted files
- [630](630-memory-check-of-refused-listings.md) A test no longer checked that refused listings release their memory
- [631](631-adoption-into-an-expired-directory.md) A stalled adoption added entries to a deleted directory
- [632](632-blocked-rename-hides-later-writes.md) A blocked rename hides later writes under its old path

## Reconciler, direct writers and directory modes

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
- [932](932-write-permits.md) The bound on copies and deletes
- [933](933-reconciler-profile.md) The reconciler's CPU time after packing
- [941](941-batched-staging-deletes.md) Batched staging deletes, paid for by the restore
- [960](960-new-directories-do-not-wait.md) A new directory does not wait
- [961](961-directory-modes.md) Directory modes, `adopt` and `release`
- [962](962-waits-in-shared-directories.md) Waiting once in shared directories
- [1013](1013-reconciler-limits.md) Why the backlog rose, and what limits the reconciler's rate
- [1020](1020-life-of-a-small-directory.md) The life of a small directory
- [1022](1022-subtrees-without-tasks.md) Small subtrees need no tasks
- [1034](1034-staging-objects-beside-a-problem.md) Staging objects in a backlog that has problems
- [1050](1050-deletes-of-existing-files.md) Deletes of existing files
- [1051](1051-fence-for-large-deletes.md) A fence ends the early deletes of a large directory
- [1052](1052-requests-of-a-renamed-object.md) The store requests of a renamed object
- [1053](1053-missing-objects-and-round-trips.md) Missing objects, and renames back
- [1110](1110-final-copies.md) A final copy switches 42 s sooner
- [1120](1120-subtree-rows.md) The objects of a subtree share their rows
- [1133](1133-hedges-of-shared-deletes.md) Hedges of shared deletes, and deletes of small partitions
- [1231](1231-round-trips-in-adopted-tables.md) Sequential LISTs in adopted tables
- [1232](1232-shared-tables-checked.md) What remained open in existing directories

Bugs:

- [400](400-file-at-a-directory-name-on-minio.md) A file at a renamed directory's name emptied that directory on MinIO
- [401](401-deleted-directory-under-a-file-on-minio.md) Deleted files returned on MinIO after a file had used their directory's name
- [402](402-stale-version-taken-for-a-direct-write.md) An overwritten and deleted file reappeared at 30 lag bounds
- [403](403-directory-tombstone-replaced-by-a-file.md) A deleted directory reappeared after a file had used its name
- [404](404-scattered-changes-on-a-slow-store.md) Changes that were scattered over a large directory never reached the bucket
- [405](405-dotfiles-on-minio.md) Dotfiles were never copied or deleted on MinIO, and one failing key blocked others
- [406](406-marker-written-twice.md) A deleted directory returned if its marker had been written twice
- [407](407-success-file-and-wall-clocks.md) `_SUCCESS` was ordered by wall clocks
- [408](408-success-file-in-a-renamed-merged-directory.md) `_SUCCESS` preceded the files of a renamed merged directory
- [409](409-deleted-marker-with-content.md) A deleted marker with content was listed again
- [410](410-producer-marker-after-a-rename.md) A producer's marker left the listing after its directory's rename
- [411](411-file-under-its-own-name-on-minio.md) On MinIO, a file that was moved under its own old name never converged
- [412](412-store-that-changes-keys.md) A cluster started on a store that changes or misorders keys
- [413](413-attributes-that-a-copy-dropped.md) A rename's copy dropped an ACL
- [414](414-deletes-that-hit-direct-writes.md) The reconciler deleted or overwrote direct writes
- [415](415-limits-of-a-store.md) Four known bugs that stay open
- [416](416-marker-under-a-claim.md) A producer's marker does not follow a rename while a claim owns its key
- [500](500-fallback-copies-by-version.md) K3: A renamed file was lost when its producer reused the old key
- [501](501-early-delete-of-a-directory.md) K1: The delete of a directory destroyed its producer's next job
- [502](502-grace-after-an-early-delete.md) review-b 1, P28: What the early DELETE broke
- [503](503-marker-at-an-owned-key.md) simulation 1: A producer's marker did not follow a rename
- [504](504-read-removes-a-rewritten-file.md) core-b 1: A failed read removed the entry of a rewritten file
- [505](505-marker-missing-from-a-later-page.md) core-b 3: A later page omitted the markers of a renamed directory
- [506](506-stricter-direct-writer-checks.md) K43, K46: The checkers excused losses that are fixed
- [507](507-rename-soon-after-a-rollback.md) core-b 5: A rename soon after a rollback misses an earlier overwrite
- [508](508-hedged-attempt-replies-early.md) review-c 3: A hedged attempt was answered before the copies and deletes
- [509](509-returned-file-leaves-the-listing.md) simulation 2: An overwritten file left the listing after it returned to its key
- [510](510-fallback-copy-stays.md) simulation 3: The fallback copy of a removed version stayed
- [610](610-failed-fallback-copy.md) K3: A failed fallback copy was not repeated
- [611](611-early-delete-after-the-return.md) K1: A DELETE that was claimed before the timeout followed the call's return
- [612](612-resent-rename-copies-again.md) Each attempt of a rename made its own fallback copy
- [613](613-rename-in-a-store-outage.md) P48: A rename in an imported directory waited for the store during an outage
- [614](614-convergence-skips-directories.md) P35: await-converged succeeded after skipping directories
- [615](615-repair-removes-a-preserved-file.md) core-c 1: fsck --repair removed a file that had a fallback copy
- [616](616-rename-back-discards-the-copy.md) core-c 2: A rename back to the old path discarded the file's only copy
- [617](617-ninth-rename-takes-a-later-write.md) A directory's ninth rename made its files take later writes
- [618](618-rewrite-revives-a-deleted-file.md) core-c 4: A rewrite brings a directly deleted file back under the new name (open)
- [619](619-attributes-of-a-later-write.md) core-c 6: A renamed file had the attributes of a later write
- [620](620-batch-renames-a-file-twice.md) K3: A batch that renamed a file twice made no fallback copy
- [701](701-kms-object-without-a-fallback-copy.md) A renamed SSE-KMS object was lost when its old key was reused
- [702](702-loss-reported-twice.md) Two seeds reported one loss twice
- [705](705-rewrite-is-deleted-after-a-rename-back.md) A rewrite of the same bytes is deleted after a rename back
- [710](710-restore-ignores-a-fallback-copy.md) tools-d 2: A restore removed a renamed file that had a fallback copy
- [730](730-renamed-import-added-a-deleted-file.md) The import that follows a rename listed a deleted file
- [731](731-earlier-writes-follow-every-rename.md) K11 (c): A second rename left an earlier write hidden
- [732](732-overwritten-earlier-write.md) K11 (d): An earlier write that is overwritten before its import is not listed
- [733](733-import-of-an-unlisted-directory.md) tools-d 5: `import` failed for a directory that the store did not list yet
- [734](734-prune-under-a-stale-prefix.md) A prune hid a later write under a renamed directory's old path
- [815](815-overwrite-between-two-rollbacks.md) An overwrite between two renames back stays hidden
- [816](816-stale-read-of-a-returned-file.md) A returned file is read with bytes that an overwrite has replaced
- [982](982-expired-objects.md) An expired object stayed listed
- [1083](1083-metadata-limit-of-staging-copies.md) A cold file with large metadata lost its fallback copy
- [1090](1090-reads-of-recently-written-objects.md) A read waits for an object that ListGuard wrote recently

## Import, fsck and the command line

- [046](046-import-speed.md) Importing 100 million entries
- [302](302-import-runs.md) Importing sorted runs
- [1041](1041-imports-of-small-subtrees.md) Imports of small subtrees
- [1151](1151-import-progress-and-cost.md) The import's progress, and why its rows stay in partition 0

Bugs:

- [460](460-repair-of-a-copied-file.md) A repair destroyed the only copy of a renamed file
- [461](461-convergence-after-name-reuse.md) `await-converged` succeeded beside renamed-away files
- [462](462-second-import.md) An import that joined a pending one hid an earlier write
- [463](463-import-under-a-tombstone.md) An import hid a direct write whose name had a tombstone
- [464](464-objects-under-a-file-name.md) `fsck` missed `x/y` beside the file `x`
- [465](465-import-of-a-file-that-became-a-directory.md) A file that a producer replaced by a directory took two imports
- [466](466-import-ended-before-its-checks.md) `import` could return before its second checks
- [467](467-get-through-a-link.md) A failed `get` emptied a linked file
- [468](468-ambiguous-arguments.md) Two different arguments named one file
- [469](469-fsck-in-a-growing-directory.md) `fsck` dropped a finding in a growing directory
- [470](470-rename-after-a-rollback.md) A rename after a rollback left an overwritten file unreadable
- [471](471-read-after-a-direct-overwrite.md) A directly overwritten file was listed and unreadable
- [472](472-standard-streams-and-modes.md) File commands damaged local output, modes and files
- [473](473-marker-written-after-its-delete.md) A marker's delete covered a later direct write
- [474](474-guard-misses-a-replaced-ancestor.md) A stream created its deleted directory again
- [580](580-import-of-a-directory-that-became-a-file.md) An import kept a directory that a producer had replaced by a file
- [581](581-convergence-beside-hidden-objects.md) `await-converged` succeeded beside hidden objects
- [582](582-import-omitted-hidden-objects.md) `import` did not name every hidden object
- [583](583-fsck-by-directory-id.md) `fsck` skipped renamed directories, and stopped at a long path
- [584](584-get-through-a-link-to-a-descriptor.md) `get` through a link to `/dev/stdout` replaced the redirected file
- [585](585-files-that-minio-does-not-list.md) On MinIO, `import` and `fsck --repair` dropped intact files
- [673](673-closed-descriptor.md) `get` and `put` used a descriptor that the JVM had opened
- [674](674-late-import-request.md) A late request started a second import
- [825](825-staged-entries-in-the-convergence-check.md) The convergence check did not see what an abandoned job had staged

## Undelete and snapshots

- [1160](1160-retained-history.md) Retention and snapshots: a kept removal is a rename
- [1161](1161-snapshots-with-pending-copies.md) A restore lost snapshots whose files were waiting for a copy
- [1260](1260-finishing-retained-history.md) Restores of pending removals, constant-time snapshots, and their check on real processes
- [1261](1261-cost-of-a-retention.md) What a retention costs the main job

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
- [1081](1081-existing-s3a-locations.md) `s3a://` locations go through ListGuard
- [1181](1181-atomic-replace-for-everyone.md) Atomic replace and append outside Hadoop
- [1183](1183-spark-versions-and-snapshot-reads.md) Spark's private fields on untested versions, and reads beside overwrites

Bugs:

- [340](340-driver-and-tasks-disagree.md) A Spark driver and its tasks chose different committers
- [341](341-rdd-named-outputs.md) An RDD job dropped its Parquet named outputs
- [342](342-glob-reads-staged-files.md) Glob readers counted a job's uncommitted rows
- [343](343-close-after-error.md) `close()` committed a corrupt file after an `Error`
- [344](344-interrupted-call-uses-array.md) An interrupted call kept using the caller's array
- [345](345-client-names-another-bucket.md) A URI of another bucket deleted the guarded bucket's files
- [346](346-pyspark-finds-no-file-system.md) The documented PySpark command found no file system
- [347](347-store-connection-leak.md) Store connections leaked, and the wait for one had no timeout
- [348](348-failed-attempt-is-published.md) A job published an attempt that Spark had declared failed
- [349](349-stock-commit-is-partial.md) Jobs fell back to a commit that readers see in part
- [350](350-dropped-partition-hides-rows.md) An insert into a dropped partition succeeded, and its rows were hidden
- [351](351-file-context-lists-twice.md) `FileContext` listed renamed files twice
- [352](352-rename-returns-false.md) `FileSystem.rename` returned false where no serial order does
- [353](353-closed-client-retries.md) A closed client's store calls retried for 2 minutes
- [354](354-open-file-grace-period.md) An open file had no grace period after its copy
- [355](355-empty-file-invalid-metadata.md) An empty file with invalid metadata never converged
- [356](356-skipping-save-modes.md) `ignore` and `IF NOT EXISTS` judged by directories
- [357](357-custom-location-committer.md) An overwrite with a custom location failed and emptied its table
- [358](358-default-bulk-delete.md) The default bulk delete acknowledged a file that reappeared
- [359](359-client-of-another-store.md) A client with another store's settings destroyed a file
- [360](360-commit-outage-before-batch.md) A job commit was not retried if an outage began before its batch
- [361](361-published-insert-not-applied.md) A published insert failed as "not applied"
- [362](362-default-committer-refusals.md) The default committer fails jobs that the stock one completes
- [363](363-stream-outlives-lease.md) An open stream failed if the index stalled past its lease
- [364](364-stock-commit-regression.md) The one-batch stock commit failed jobs that used to complete
- [365](365-dynamic-overwrite-custom-location.md) A dynamic overwrite with a custom location still failed
- [366](366-failed-table-overwrite.md) A failed `saveAsTable` overwrite loses the table (open)
- [367](367-cold-writers-and-leads.md) 6,000 cold writers, a comparison with a local directory, and leads that were only read
- [540](540-table-overwrite-drops-first.md) A failed `saveAsTable` overwrite lost the table
- [541](541-attributes-that-head-omits.md) A rename's copy lost a KMS context and an unreadable lock
- [542](542-upload-dated-at-its-start.md) A delete takes a multipart upload that completes after it (open)
- [543](543-stock-overwrite-deletes-first.md) A failed overwrite with the stock committer lost the old files
- [544](544-directories-of-a-replaced-attempt.md) A replaced task attempt published its empty directories
- [545](545-ignore-beside-a-staging-directory.md) An `ignore` job fails beside another job's staging directory (open)
- [546](546-failed-lease-renewal.md) One failed renewal could end an upload lease
- [547](547-watch-on-a-silent-node.md) `waitForPath` could return 10 s late
- [548](548-vectored-read-after-close.md) A vectored read wrote to its buffer after `close()`
- [549](549-unbounded-rename-loop.md) `FileSystem.rename` could repeat without a bound
- [550](550-stock-commit-to-an-absent-output.md) A subclass of the stock committer published no rows
- [551](551-repeated-stock-commit.md) A repeated stock job commit lost files
- [552](552-retries-of-thousands-of-writers.md) 6,000 writers cause no hang or retry storm in the client
- [553](553-client-of-a-bucket-copy.md) A client of a copy of the bucket destroyed a file
- [650](650-insert-into-a-dropped-table.md) An insert into a dropped or renamed table succeeded, and its rows were in no table
- [651](651-overwrite-leaves-a-catalog-partition.md) An overwrite left a deleted partition in the catalog
- [652](652-partition-dropped-during-a-shuffle.md) An insert missed a partition's drop during its shuffle
- [653](653-insert-before-the-new-entry.md) An insert between an overwrite's files and its entry mixes two formats (open)
- [750](750-staged-table-overwrite.md) A failed `saveAsTable` overwrite in Hive format, or with another committer, lost the table
- [751](751-overwrite-after-a-drop.md) A `saveAsTable` overwrite succeeded with an empty table after another driver's drop
- [752](752-uppercase-partition-rename.md) Renaming a partition whose column has an uppercase letter hid its rows
- [753](753-table-overwrite-on-spark-4-1.md) On Spark 4.1, a failed `saveAsTable` overwrite lost its table
- [754](754-table-overwrite-after-reset.md) After `RESET`, a failed `saveAsTable` overwrite lost its table
- [755](755-insert-before-partition-recovery.md) An insert that was planned before a table's partitions reached the catalog hid its rows
- [756](756-insert-beside-a-column-case-change.md) An insert beside a change of a JSON column's case added null values
- [757](757-rejected-partition.md) An overwrite whose partition the metastore rejects leaves its table empty (partly open)
- [758](758-overwrite-after-direct-writes.md) An overwrite without the atomic committer fails just after a producer's writes (open)
- [983](983-directory-times.md) Existing directories were dated 1970
- [990](990-credentials-in-client-files.md) The generated core-site.xml made every job an admin
- [991](991-staged-files-in-listings.md) Staged files were listed in their table
- [992](992-overwrites-are-staged-or-refused.md) An overwrite is staged or refused, and has no backup
- [771](771-overwrite-without-a-metadata-lookup.md) A failed `saveAsTable` overwrite lost its table if Spark ignored streaming metadata
- [1080](1080-streamed-listings-and-reads.md) Iterators stream, and reads use the caller's buffer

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

Bugs:

- [310](310-delayed-gateway-request.md) An abandoned gateway request undid later calls
- [311](311-copy-onto-itself.md) A copy onto itself undid a concurrent call
- [312](312-second-completion.md) A second completion committed the parts of the first
- [313](313-retried-gateway-request.md) A retried rename applied twice
- [314](314-completion-outcome.md) A completion reported an unknown outcome as a refusal
- [315](315-plus-in-source.md) A copy source with a space named another key
- [316](316-large-put-etag.md) A put over 16 MiB had a multipart ETag
- [317](317-rename-trailing-slash.md) A rename ignored trailing slashes
- [318](318-failed-write-parents.md) A failed write left a directory
- [319](319-gateway-buffers.md) Concurrent transfers exhausted a gateway's heap
- [320](320-truncated-gateway-listing.md) A missing later page ended a listing silently
- [321](321-paging-by-last-key.md) Paging by last key listed a renamed file twice
- [322](322-store-key-pair.md) The gateway accepted the store's key pair
- [323](323-gateway-convergence.md) Two gateway writes blocked convergence
- [324](324-emptied-parent-of-stream.md) A gateway delete failed an open stream
- [325](325-retried-conditional-delete.md) A retried conditional delete left its parents
- [326](326-put-without-length.md) A put without a length emptied its file
- [327](327-ancestor-file-lookup.md) A restricted gateway returned a file outside its rights
- [328](328-date-condition-after-rename.md) Date conditions ignored a rename
- [329](329-open-gateway-limits.md) Storage classes in listings, and unknown headers
- [600](600-forked-invocation-ids.md) Forked pyarrow workers' deletes and moves had no effect
- [601](601-paging-until-an-empty-page.md) Paging until an empty page lists a renamed file twice
- [700](700-retried-copy.md) A retried copy was refused after it had been applied
- [703](703-retried-marker-delete.md) A retried marker delete removed a new directory
- [820](820-page-ends-of-each-caller.md) Page ends belong to one token, and a complete page has one too
- [821](821-marker-beside-a-removal.md) A listing beside a directory's removal omitted its producer's marker
- [822](822-parents-in-the-same-transaction.md) A gateway creates a key's missing parents in the key's transaction
- [823](823-long-requests-stay-active.md) A long gateway request gets its status early
- [824](824-upload-outlives-its-gateway.md) A multipart upload outlives its gateway
- [980](980-conditions-survive-ambiguous-answers.md) One transient 400 turned conditions off
- [984](984-descriptors-names-and-leaks.md) Descriptors, name lookups and other ways in which the environment stopped a cluster

## Backup, security and operations

- [041](041-tokens-and-tls.md) Signed tokens, and TLS through BoringSSL
- [042](042-launcher-and-cli.md) The launcher and the command line
- [043](043-backup-and-restore.md) A logical backup, and a restore that trusts only the bucket
- [044](044-status-and-request-limits.md) Observed lag, rename progress and decoded size
- [136](136-takeover-and-recovery-gaps.md) Gaps in takeover and recovery
- [190](190-restore-of-moved-objects.md) A restore of objects that moved after the backup
- [191](191-takeover-terms.md) What a takeover waits for
- [263](263-protected-paths.md) Protected paths
- [264](264-gateway-users.md) A key pair for each gateway user
- [1033](1033-scheduled-backups.md) Scheduled backups, a dry run, and what stands in the way of increments
- [1150](1150-segments.md) Backups and restores in segments
- [1281](1281-restored-markers.md) A deleted directory came back after a restore

Bugs:

- [373](373-move-ends-before-catch-up.md) A replaced node deleted its rows before the new node had them
- [374](374-backup-of-unrestored-cluster.md) `backup` succeeded on a cluster that awaited its restore
- [375](375-unlisted-token.md) A token from after the backup could not be revoked
- [381](381-audit-log-sync.md) A crash lost the audit lines of answered requests
- [382](382-secret-rotation.md) The runbook's secret rotation disabled key pairs, or left no token
- [383](383-node-with-other-bucket.md) A node with another bucket's settings adopted that bucket
- [384](384-rename-during-backup.md) A directory that was renamed during a backup had no name after the restore
- [385](385-rollback-before-backup.md) A restore hid a directory that had been renamed away and back
- [386](386-restored-producer-directory.md) A restore made a producer's directory authoritative
- [387](387-old-backup-command.md) The `backup` command of 0.1.0 wrote an incomplete file
- [388](388-restored-attributes.md) A restored file had its attributes from before an overwrite
- [389](389-direct-copy-in-restore.md) A restore moved a producer's copy of a file to lost+found
- [390](390-revocations-after-backup.md) A restore made revoked tokens valid, or revoked its own
- [391](391-backup-of-other-bucket.md) `restore` accepted another bucket's backup
- [392](392-repeated-restore.md) A repeated restore kept a file that it reported as removed
- [393](393-marker-as-owner.md) A directory marker counted as a takeover
- [394](394-second-cluster.md) A second new cluster stopped the first
- [395](395-changes-after-backup.md) A restore undoes changes that are in neither the backup nor the bucket
- [396](396-store-outage-stops-service.md) A long store outage stops authoritative listings
- [397](397-slow-batch-delete.md) A slow batch delete could outlast a restore
- [398](398-shadowed-after-restore.md) A file that is renamed twice after the backup can be shadowed after the restore
- [399](399-backup-misses-late-hold.md) A backup did not wait for a hold that started late
- [492](492-status-ignores-ownership.md) `status` reported "Available" while every call was refused
- [493](493-gateway-token-of-other-secret.md) `--set cluster.secret` left the gateway with an invalid token
- [494](494-reused-settings-after-node-replace.md) Reused settings files formed no cluster after a `node replace`
- [495](495-misread-settings-files.md) A repeated key or a trailing comment silently changed a setting
- [496](496-password-in-settings-error.md) A malformed `store.proxy` was printed with its password
- [497](497-max-lag-shortens-real-requests.md) `cluster start --max-lag` shortened `store.longest-request` for a real store
- [498](498-wildcard-gateway-endpoint.md) `cluster.env` gave clients a gateway's wildcard address
- [560](560-revocation-objects-stay.md) Revocation objects stayed in an idle bucket
- [561](561-protections-lost-with-the-index.md) `recover` lost all protections, and a restore those since the backup
- [562](562-late-erase-request.md) A late request erased the restored index
- [564](564-restore-under-a-hidden-prefix.md) A restore on MinIO dropped the files under a producer's object
- [565](565-token-issued-during-a-restore.md) A revoked `initial-admin` issued a lasting token during a restore
- [566](566-marker-after-a-restore.md) A renamed directory lost its producer's marker in a restore
- [568](568-replaced-cluster-serves-again.md) A replaced cluster served its old index again
- [570](570-commands-ask-a-cut-off-node.md) tools 14: `status` and `protect` failed while one node was cut off
- [670](670-late-restore-requests.md) Late requests of a restore changed a later attempt, or the restored cluster
- [672](672-rewritten-ownership-object.md) The ownership object lacked predecessors and revocations that the index had
- [770](770-protection-lost-in-a-restore.md) A restore lost a protection of the last minutes
- [772](772-restore-hides-an-earlier-write.md) A restore hid a producer's file that the old cluster had listed
- [811](811-refused-calls-are-not-audited.md) Calls that lacked the write right were not audited
- [812](812-full-audit-device.md) Calls succeed without an audit line on a full device
- [813](813-attributes-of-an-identical-overwrite.md) A direct overwrite with the same bytes keeps the earlier attributes
- [814](814-restore-of-a-returned-file.md) A restore gave a returned file a producer's later bytes

## Overload and failover

- [1060](1060-fair-shares.md) One greedy job slowed all others
- [1061](1061-pins-of-single-trees.md) A slow listing pinned the history of the whole index
- [1140](1140-failover-without-a-pile-up.md) Calls waited a second or more for a silent node
- [1141](1141-demotion.md) A slow node kept its leaderships and clients
- [1142](1142-shutdown-seal.md) A planned reboot stopped the groups while another node was down
- [1143](1143-overload.md) Three times the capacity left 35% of the goodput
- [1240](1240-starved-writes.md) A load that started at its full rate had a call refused after 7 s
- [1241](1241-retries-handshakes-and-recovery.md) Retries on a paused node, second handshakes, and the end of an overload

Bugs:

- [981](981-memory-budget.md) Concurrent appends exhausted the heap

## Measurements and benchmarks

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
- [900](900-where-the-time-goes.md) Where the time goes at 591756b7
- [901](901-scaling-of-the-file-rate.md) How the file rate grows with the node count
- [970](970-load-factor.md) A load factor, and costs per file
- [971](971-store-cost.md) The CPU time of the simulator and the generator
- [972](972-partitions-profile.md) The partitions profile and the directories benchmark
- [993](993-where-the-time-goes.md) Where the time goes after blocks and the write feed
- [994](994-nightly-cycle-before-blocks.md) The nightly cycle before blocks
- [1085](1085-where-the-time-goes-after-hot-loops.md) Where the time goes after hot loops and slot-owned keys
- [1180](1180-profile-at-full-size.md) The profile of the nightly cycle at full size
- [1182](1182-ten-times-the-load-on-many-machines.md) The load factor on many machines
- [1185](1185-where-the-time-goes.md) The first full run that meets every condition
- [1210](1210-cold-threads.md) A wake-up costs more than the work that follows it
- [1251](1251-peers.md) HDFS and JuiceFS against 0.2.0
- [1252](1252-figures-before-0.2.0.md) Figures of the releases before 0.2.0
- [1280](1280-two-billion-entries.md) Two billion entries on fifteen machines
- [1285](1285-where-the-time-goes.md) Where the time goes at the end of 0.2.0
- [1282](1282-twelve-machines-at-real-lag.md) Twelve machines at 90 s of lag

## Tests, checks and the build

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
- [586](586-weak-tests.md) Tests that had lost their strictness, and planted defects that no test noticed
- [587](587-triggers-in-the-fault-run.md) The fault run lacked the triggers of later bugs
- [588](588-markers-in-the-promise-check.md) The promise check ignored directory markers, and two Swift runs were unexplained
- [690](690-races-of-deferred-prepares.md) The simulation no longer noticed the removal of four rules
- [691](691-retry-of-a-locked-simulated-call.md) The retry in the direct writers' workload hides no failure
- [692](692-coverage-of-the-checks.md) What the published checks and CI cover
- [704](704-planted-prune-defect-was-masked.md) The pruning scenario no longer noticed its planted defect
- [790](790-check-of-changed-tests.md) Independent check of three changed tests
- [910](910-parallel-ci.md) CI runs the tests from one queue, on pinned cores
- [1070](1070-independent-check-of-0.2.0.md) An independent check of slot blocks, the write feed and directory modes
- [1082](1082-modules.md) Modules for replication, the index and Spark
- [1084](1084-checks-at-full-size.md) The checks at full size, halfway through the redesign
- [1091](1091-seven-failed-seeds.md) Seven failed seeds
- [1112](1112-ten-failed-seeds.md) Ten failed seeds with direct writers
- [1283](1283-failing-seeds.md) Six failed seeds with direct writers
- [1170](1170-independent-check-of-trees-and-backups.md) An independent check of tree listings, backups and `s3a://` locations
- [1175](1175-check-of-changed-tests.md) A check of changed tests, and of the new code that could lose data
- [1275](1275-check-of-changed-tests.md) A check of changed tests, and a stale lookup beside a split
- [1270](1270-final-promise-check.md) The final check of the promises, with demotion, retention and restores
- [1184](1184-checks-after-history-and-demotion.md) The checks at full size, after retained history and demotion
- [1250](1250-names-of-known-issues.md) Names of known issues
- [1284](1284-final-check.md) The final check
