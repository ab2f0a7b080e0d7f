package io.listguard.server.replication.log;

import com.google.common.io.MoreFiles;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.StorageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The terms, votes and log entries of all groups on a node, in one sequence of segment files, so
 * that concurrent writers share one sync. A position counts record bytes since the log's creation.
 *
 * <p>Invariant: a record is visible, and its write returns, only after it is synced and the {@link
 * HighWaterMark} covers it. After one failed write, every later write fails.
 */
public final class SharedLog implements Closeable {
  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  private final Path directory;
  private final long segmentBytes;
  private final HighWaterMark mark;
  private final Consumer<Throwable> failureHandler;
  private final List<GroupIndex> groups;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private long runId;
  private volatile long endPosition;
  private volatile OptionalLong syncStartNanos = OptionalLong.empty();
  private final End openedEnd;

  /**
   * Identifies the contents of a log: the run that wrote its last record, and the position after.
   */
  public record End(long runId, long position) {}

  // Guarded by this.
  private List<LogRecord> openBatch = new ArrayList<>();
  private CompletableFuture<Void> lastBatchSynced = CompletableFuture.completedFuture(null);

  /** Opens or creates a log. Every later disk failure also goes to {@code failureHandler}. */
  public SharedLog(
      Path directory,
      int groupCount,
      long segmentBytes,
      HighWaterMark mark,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.mark = mark;
    this.failureHandler = failureHandler;
    this.groups = Stream.generate(GroupIndex::new).limit(groupCount).toList();
    DurableFiles.createDirectories(directory);
    try {
      replaySegments();
      openedEnd = getEnd();
      mark.validate(runId, endPosition);
      mark.advance(runId, endPosition);
      runId = new SecureRandom().nextLong();
      mark.recordNextRun(runId);
      startSegment();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void replaySegments() throws IOException {
    for (Path file : MoreFiles.listFiles(directory)) {
      if (MoreFiles.getFileExtension(file).equals(Segment.EXTENSION)) {
        long startPosition = Long.parseLong(MoreFiles.getNameWithoutExtension(file));
        segments.put(startPosition, new Segment(directory, startPosition));
      }
    }
    endPosition = segments.isEmpty() ? 0 : segments.firstKey();
    for (Segment segment : segments.values()) {
      if (segment.getStartPosition() != endPosition) {
        throw new IOException("The log segment before " + segment + " is corrupt or missing");
      }
      segment.replay(this::applyRecord);
      endPosition = segment.getEndPosition();
    }
    for (GroupIndex group : groups) {
      long firstIndex = group.getState().firstIndex();
      if (group.getState().containsEntry(firstIndex)
          && group.findPosition(firstIndex) == GroupIndex.NO_POSITION) {
        throw new IOException("The first log segment in " + directory + " is missing");
      }
    }
  }

  private void applyRecord(LogRecord record, long position) {
    if (record.type() == LogRecord.Type.SEGMENT_HEADER) {
      runId = record.term();
    }
    groups.get(record.groupId()).applyRecord(record, position);
  }

  /** A segment starts with every group's state, so that earlier segments can be deleted. */
  private void startSegment() throws IOException {
    List<LogRecord> records = new ArrayList<>();
    records.add(LogRecord.ofSegmentHeader(endPosition, runId));
    for (int groupId = 0; groupId < groups.size(); groupId++) {
      GroupState state = getState(groupId);
      records.add(LogRecord.ofVote(groupId, state.term(), state.vote()));
      records.add(LogRecord.ofRange(groupId, state));
    }
    Segment withoutRecords = segments.get(endPosition);
    if (withoutRecords != null) {
      withoutRecords.delete();
    }
    segments.put(endPosition, new Segment(directory, endPosition));
    DurableFiles.sync(directory);
    appendBatch(records);
  }

  public End getEnd() {
    return new End(runId, endPosition);
  }

  /** Returns the end that this process found on the disk. */
  public End getOpenedEnd() {
    return openedEnd;
  }

  /** Returns how long the running write and its sync have taken, or zero. */
  public Duration getSyncAge() {
    OptionalLong startNanos = syncStartNanos;
    return Duration.ofNanos(startNanos.isEmpty() ? 0 : System.nanoTime() - startNanos.getAsLong());
  }

  /** Returns whether any group has ever had a term. */
  public boolean hasTerms() {
    return groups.stream().anyMatch(group -> group.getState().term() > 0);
  }

  public GroupState getState(int groupId) {
    return groups.get(groupId).getState();
  }

  /**
   * Blocks until {@code records} are synced. The first caller of a batch writes it, once the
   * previous batch is synced, so a lone caller waits for no other thread.
   */
  public void write(List<LogRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    CompletableFuture<Void> previousSynced = null;
    CompletableFuture<Void> synced;
    synchronized (this) {
      if (openBatch.isEmpty()) {
        previousSynced = lastBatchSynced;
        lastBatchSynced = new CompletableFuture<>();
      }
      openBatch.addAll(records);
      synced = lastBatchSynced;
    }
    if (previousSynced != null) {
      try {
        previousSynced.join();
        if (endPosition - segments.lastKey() >= segmentBytes) {
          startSegment();
        }
        appendBatch(takeOpenBatch());
        synced.complete(null);
      } catch (IOException | RuntimeException | Error e) {
        synced.completeExceptionally(reportFailure("write", e));
      }
    }
    synced.join();
  }

  private synchronized List<LogRecord> takeOpenBatch() {
    List<LogRecord> batch = openBatch;
    openBatch = new ArrayList<>();
    return batch;
  }

  private void appendBatch(List<LogRecord> batch) throws IOException {
    Segment segment = segments.lastEntry().getValue();
    long position = endPosition;
    syncStartNanos = OptionalLong.of(System.nanoTime());
    segment.appendBatch(batch, writeBuffer);
    syncStartNanos = OptionalLong.empty();
    endPosition = segment.getEndPosition();
    mark.advance(runId, endPosition);
    for (LogRecord record : batch) {
      applyRecord(record, position);
      if (record.type() == LogRecord.Type.DATA_ENTRY) {
        groups.get(record.groupId()).cacheEntry(record);
      }
      position += record.getSize();
    }
  }

  /** Returns null if the entry is not retained. */
  public @Nullable LogRecord readEntry(int groupId, long index) {
    GroupIndex group = groups.get(groupId);
    LogRecord cached = group.findCachedEntry(index);
    if (cached != null) {
      return cached;
    }
    long position = group.findPosition(index);
    Map.Entry<Long, Segment> segment = segments.floorEntry(position);
    try {
      return segment == null ? null : segment.getValue().readRecord(position);
    } catch (IOException e) {
      if (group.findPosition(index) != position) {
        return null; // The entry was truncated and its segment deleted during the read.
      }
      throw reportFailure("read", e);
    }
  }

  public List<LogRecord> listConfigurationEntries(int groupId) {
    return groups.get(groupId).listConfigurationIndexes().stream()
        .map(index -> readEntry(groupId, index))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns how many bytes all groups have written since an entry, or 0 if it is not retained. */
  public long countBytesSince(int groupId, long index) {
    long position = groups.get(groupId).findPosition(index);
    return position == GroupIndex.NO_POSITION ? 0 : endPosition - position;
  }

  /** Deletes the oldest segments that hold no retained entry. One thread may call it at a time. */
  public void deleteUnusedSegments() {
    // A segment with a synced record supersedes the states before it, and entries that are not yet
    // indexed are in that segment or a later one.
    Long lastSyncedSegment = segments.lowerKey(endPosition);
    long firstUsedPosition = lastSyncedSegment == null ? 0 : lastSyncedSegment;
    for (GroupIndex group : groups) {
      firstUsedPosition = Math.min(firstUsedPosition, group.getFirstPosition());
    }
    try {
      while (segments.firstEntry().getValue().getEndPosition() <= firstUsedPosition) {
        segments.pollFirstEntry().getValue().delete();
        DurableFiles.sync(directory);
      }
    } catch (IOException e) {
      throw reportFailure("truncate", e);
    }
  }

  private StorageException reportFailure(String operation, Throwable cause) {
    var failure = new StorageException("Cannot " + operation + " the log in " + directory, cause);
    failureHandler.accept(failure);
    return failure;
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }
}
