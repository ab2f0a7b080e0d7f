package io.listguard.server.listing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.NamedSlot;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Extends {@link DirectoryReader#getFirstWrites} to an interval in which the directory was split or
 * dropped, or that has more changes than one query may return.
 */
record FirstWriteReader(Index index, long directoryId, @Nullable String name) {
  private static final int MAX_CHANGE_COUNT = 1_000_000;
  private static final long MIN_DIVIDED_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * Reads the first write of {@code name}, or of each name if it is null, in {@code (since,
   * through]}.
   */
  CompletableFuture<DirectoryRead> readInterval(long since, long through) {
    return Futures.recover(
        index
            .getDirectories()
            .getFirstWrites(directoryId, name, since, through)
            // A directory whose header has expired looks merged and unchanged.
            .thenCompose(
                read ->
                    read.version() == 0
                        ? checkRetained(since).thenApply(unused -> read)
                        : completedFuture(read)),
        RequestException.class,
        failure -> {
          long epoch = index.getLayout(directoryId).epoch();
          boolean split = since < epoch && epoch <= through;
          if (failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED
              || (!split && through - since < MIN_DIVIDED_NANOS)) {
            throw failure;
          }
          // The writes at the epoch only move slots between shards.
          long earlierEnd = split ? epoch - 1 : since + (through - since) / 2;
          long laterStart = split ? epoch : earlierEnd;
          return checkRetained(since)
              .thenCompose(unused -> readInterval(since, earlierEnd))
              .thenCompose(
                  earlier ->
                      readInterval(laterStart, through)
                          .thenApply(later -> mergeReads(earlier, later)));
        });
  }

  /** A scan is answered by the partition's leader, whose horizon no replica is ahead of. */
  private CompletableFuture<DirectoryRead> checkRetained(long timestamp) {
    return index
        .getDirectories()
        .scanPage(
            directoryId,
            /* tombstones= */ false,
            Character.toString(Character.MAX_CODE_POINT),
            1,
            timestamp);
  }

  private DirectoryRead mergeReads(DirectoryRead earlier, DirectoryRead later) {
    Map<String, NamedSlot> writes = new LinkedHashMap<>();
    for (NamedSlot write : Iterables.concat(earlier.changes(), later.changes())) {
      writes.putIfAbsent(write.getName(), write);
    }
    if (writes.size() > MAX_CHANGE_COUNT) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "More than "
              + MAX_CHANGE_COUNT
              + " names of a merged directory changed after the snapshot");
    }
    return new DirectoryRead(
        later.merged(),
        later.importTimestamp(),
        later.version(),
        later.slotCount(),
        later.slots(),
        later.fileBlocks(),
        List.copyOf(writes.values()),
        later.resumeAfter());
  }
}
