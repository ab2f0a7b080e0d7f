package io.listguard.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.PageEndLimits;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.Table;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of the rows that one token has for one page end, as seen at {@code timestamp}.
 *
 * <p>They are logged like request ids, so they expire when the history horizon passes their first
 * field. A truncated page has a recent row under the start of its period, and overwrites the last
 * row, which is under a later timestamp. So is the row of a complete page.
 */
record PageEndRows(String tokenId, PageEnd end, long timestamp) {
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** Covers the 90 s for which a continuation token stays valid by default. */
  private static final int PERIOD_COUNT = 4;

  static final long RECENT_NANOS = PERIOD_COUNT * PERIOD_NANOS;

  /** All ends of a listing are in one partition, so an update needs no two-phase commit. */
  int getPartition(int partitionCount) {
    return Math.floorMod(hashFields(tokenId, end.getPrefix()), partitionCount);
  }

  ByteString encodeValue() {
    return end.toBuilder().clearPrefix().clearLastKey().build().toByteString();
  }

  /** Returns the possible keys of this page's recent row, from the current period backwards. */
  List<KeyBuilder> createRecentKeys() {
    return IntStream.range(0, PERIOD_COUNT)
        .mapToObj(age -> createRecentPrefix(age, end.getListedKeyRenamed()))
        .map(prefix -> prefix.add(end.getSnapshotTimestamp()).add(end.getListingId()))
        .toList();
  }

  /** Returns the prefixes of all recent rows. The first row under each has the oldest snapshot. */
  List<KeyBuilder> createRecentPrefixes() {
    return IntStream.range(0, PERIOD_COUNT)
        .boxed()
        .flatMap(age -> Stream.of(createRecentPrefix(age, false), createRecentPrefix(age, true)))
        .toList();
  }

  private KeyBuilder createRecentPrefix(int age, boolean listedKeyRenamed) {
    long time = Math.max(0, timestamp - age * PERIOD_NANOS);
    return createPrefix(time - time % PERIOD_NANOS).add(formatKind(listedKeyRenamed));
  }

  /** Returns the possible keys of the last row, from the current one backwards. */
  List<KeyBuilder> createLastKeys() {
    return IntStream.range(0, 2)
        .mapToObj(age -> createPrefix(getExpiry(timestamp, age)).add("last"))
        .toList();
  }

  /**
   * The row also stands for equal pages within the reuse interval, so it expires that much later.
   */
  KeyBuilder createCompleteKey() {
    long lastReuse = timestamp + PageEndLimits.REUSE_INTERVAL.toNanos();
    return createCompletePrefix(getExpiry(lastReuse, /* age= */ 0), end.getListedKeyRenamed())
        .add(end.getSnapshotTimestamp());
  }

  /** As {@link #createRecentPrefixes}, for the rows of complete pages. */
  List<KeyBuilder> createCompletePrefixes() {
    return IntStream.range(-1, 2)
        .mapToObj(age -> getExpiry(timestamp, age))
        .flatMap(
            expiry ->
                Stream.of(createCompletePrefix(expiry, false), createCompletePrefix(expiry, true)))
        .toList();
  }

  private KeyBuilder createCompletePrefix(long expiry, boolean listedKeyRenamed) {
    return createPrefix(expiry).add("complete-" + formatKind(listedKeyRenamed));
  }

  private static String formatKind(boolean listedKeyRenamed) {
    return listedKeyRenamed ? "renamed" : "unchanged";
  }

  /** Returns a time one to two retentions after {@code time}, less {@code age} retentions. */
  private static long getExpiry(long time, int age) {
    return (time / RenameRows.RETENTION_NANOS + 2 - age) * RenameRows.RETENTION_NANOS;
  }

  private KeyBuilder createPrefix(long expiry) {
    return Table.REQUEST
        .newKey()
        .add(expiry)
        .add(hashFields(tokenId, end.getPrefix(), end.getLastKey()));
  }

  private static long hashFields(String... fields) {
    return Hashing.sha256().hashString(String.join("\0", fields), UTF_8).asLong();
  }
}
