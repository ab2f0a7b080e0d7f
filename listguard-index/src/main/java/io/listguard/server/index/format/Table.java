package io.listguard.server.index.format;

import com.google.protobuf.ByteString;

/** Every kind of row. The tag is the first byte of the key and is part of the disk format. */
public enum Table {
  /** Sequencer: one SequencerState. */
  SEQUENCER_STATE(1),
  /** Sequencer: transaction id to Outcome. */
  OUTCOME(2),
  /** Sequencer: partition to PartitionTerm. */
  PARTITION_TERM(3),
  /** Sequencer: (pinned timestamp, expiry timestamp). */
  SNAPSHOT_PIN(4),
  /** Sequencer: (partition, sequence number modulo a capacity) to a committed DeferredPrepare. */
  DEFERRED_PREPARE(5),

  /** A migration step's id to its progress in the partition. */
  MIGRATION(90),
  /** The partition's history horizon. */
  HORIZON(16),
  /** (transaction id, chunk index) to Prepare. */
  PREPARED(17),
  /** Directory id to ShardHeader. */
  SHARD_HEADER(18),
  /** (directory id, upper bound of the names) to a SlotBlock of entries. */
  ENTRY(91),
  /** (directory id, upper bound of the names) to a SlotBlock of tombstones. */
  TOMBSTONE(92),
  /** (time bucket, directory id, position) to a record of ShardHistory. */
  HISTORY(93),
  /** (first pending position, directory id) of each shard with writes that no block has yet. */
  DIRTY_SHARD(94),
  /** Only for the migration: (directory id, name) to a Slot that holds an entry. */
  FORMAT_3_ENTRY(19),
  /** Only for the migration: (directory id, name) to a Slot that holds a tombstone. */
  FORMAT_3_TOMBSTONE(20),
  /** Only for the migration: (time bucket, directory id, timestamp, name) to the replaced Slot. */
  FORMAT_3_HISTORY(21),
  /** (timestamp, directory id) to further ids: shards to remove when the horizon passes. */
  DROPPED_SHARD(22),
  /** A pinned timestamp to the timestamp of its last renewal. See {@link PinRows}. */
  HISTORY_PIN(120),
  /** (pinned timestamp, directory id) of each shard that stays readable at that timestamp. */
  PINNED_SHARD(121),
  /**
   * Request id, which starts with a timestamp, to the logged Response, as read and written through
   * {@link ResultBlocks}. Retry tokens and the ends of pages are plain rows. Expires at the
   * horizon.
   */
  REQUEST(23),
  /** (time bucket of the request ids, block number) to the logged results of one batch. */
  RESULT_BLOCK(89),
  /** (period, role, renamed key) to a timestamp. See {@link RenameRows}. */
  RENAMED_KEY(80),
  /** Partition 0: the next unallocated directory number. */
  ID_COUNTER(24),
  /** Directory id to ParentLink, in the id's link partition. */
  PARENT_LINK(25),
  /** Partition 0: one TokenList. */
  TOKENS(26),
  /** Partition 0: one ProtectedPathList. */
  PROTECTED_PATHS(70),
  /** Partition 0: one ModeRules. */
  MODE_RULES(110),
  /** Partition 0: one HistoryRules. */
  HISTORY_RULES(115),
  /** (prefix of the removed path, timestamp, name) to RemovedItem. */
  REMOVED_ITEM(116),
  /** (directory id, name, generation) to DepartedEntry, in the id's link partition. */
  DEPARTED_ENTRY(117),
  /** File id to FileLocation. */
  FILE_LOCATION(118),
  /** Partition 0: the id of each directory whose whole tree is imported, or is being imported. */
  IMPORTED_TREE(119),
  /** The sequence number up to which the partition's log has its deferred prepares. */
  LOGGED_SEQUENCE(30),
  /** Partition 0: exists from before the cluster writes its ownership object. */
  OWNERSHIP_INTENT(60),
  /** Partition 0: the id of the backup that is being restored. */
  RESTORE(61),

  /**
   * (parent prefix, name) of each object that belongs to an entry, marker, release or claim. Stored
   * in blocks, except for staging keys. See {@link PackedKeys}.
   */
  OWNED_OBJECT(32),
  /** Object key to Claim. */
  CLAIM(33),
  /** (driving partition, object key) to ReleasedObject. */
  RELEASED_OBJECT(34),
  /** (driving partition, directory id, name) to SlotTask. */
  SLOT_TASK(35),
  /** Directory id to DirectoryTask. */
  MOVED_DIRECTORY(36),
  /** Directory id to DirectoryTask. */
  DELETED_DIRECTORY(37),
  /** Partition 0: (displaced backing prefix, number) to ImportTask. */
  PREFIX_LOCK(38),
  /** Partition 0: (prefix, directory id) to ImportTask. */
  IMPORT(39),
  /** Partition 0: the import_token of each import that was requested with one. */
  IMPORT_TOKEN(71),
  /** (directory id, object key) to Marker. */
  MARKER(40),
  /** Lease id to Lease. */
  UPLOAD_LEASE(41),
  /** (parent prefix, name) of a deleted object or prefix to RetainedTombstone. In blocks. */
  RETAINED_TOMBSTONE(43),
  /** Partition 0: an object key or common prefix to HiddenObject. */
  HIDDEN_OBJECT(44),
  /** (natural key, staging key) to FallbackCopy. */
  FALLBACK_COPY(50),
  /** Partition 0: the incarnation that was verified to be the bucket's only owner. */
  BUCKET_OWNER(42);

  /** The rows of {@link #DEFERRED_PREPARE} for each partition. Part of the disk format. */
  public static final int DEFERRED_PREPARE_CAPACITY = 8;

  private final byte tag;

  Table(int tag) {
    this.tag = (byte) tag;
  }

  public KeyBuilder newKey() {
    return new KeyBuilder(tag);
  }

  public boolean contains(ByteString key) {
    return key.byteAt(0) == tag;
  }
}
