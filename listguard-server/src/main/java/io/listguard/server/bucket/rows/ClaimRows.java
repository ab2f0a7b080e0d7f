package io.listguard.server.bucket.rows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.index.format.Compression;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The encoding of claims. Claims that are made together share one row and one deadline. The row is
 * named after the lowest key ({@link SubtreeRows}), and is only ever replaced as a whole.
 *
 * <p>The first claim, the number of siblings and those with a problem stay uncompressed, because
 * every scan of the queue reads them.
 */
public final class ClaimRows {
  /** The frame of fewer siblings would be about as large as their messages. */
  private static final int MIN_COMPRESSED_SIBLING_COUNT = 2;

  private ClaimRows() {}

  public static StoredRow createRow(ReconcilerKeys rowKeys, Map<String, Claim> claims) {
    String firstKey = Collections.min(claims.keySet(), Rows::compareText);
    int prefixLength = SubtreeRows.getRootPrefix(claims.keySet()).length();
    Claim.Builder first = requireNonNull(claims.get(firstKey)).toBuilder();
    Claim.Builder compressed = Claim.newBuilder();
    claims.forEach(
        (key, claim) -> {
          if (!key.equals(firstKey)) {
            boolean compresses =
                claims.size() > MIN_COMPRESSED_SIBLING_COUNT && claim.getProblem().isEmpty();
            (compresses ? compressed : first).putSiblings(key.substring(prefixLength), claim);
          }
        });
    if (compressed.getSiblingsCount() > 0) {
      first
          .setCompressedSiblingCount(compressed.getSiblingsCount())
          .setCompressedSiblings(Compression.compressMessage(compressed.build()));
    }
    return new StoredRow(
        rowKeys.locateClaim(SubtreeRows.getRowName(firstKey, claims.keySet())),
        first.build().toByteString());
  }

  /** Returns {@code row} as one of final copies, which may switch after {@code switchSecond}. */
  public static StoredRow markFinal(StoredRow row, long switchSecond, long dueTimestamp) {
    return new StoredRow(
        row.address(),
        row.parse(Claim.parser()).toBuilder()
            .setSwitchEpochSecond(switchSecond)
            .setDueTimestamp(dueTimestamp)
            .build()
            .toByteString());
  }

  /** Returns whether {@code row} has only final copies, which may switch at {@code storeTime}. */
  public static boolean allowsSwitch(StoredRow row, Instant storeTime) {
    long switchSecond = row.parse(Claim.parser()).getSwitchEpochSecond();
    return switchSecond != 0 && storeTime.getEpochSecond() > switchSecond;
  }

  /** Returns the claims of {@code row} by object key. */
  public static Map<String, Claim> parseClaims(StoredRow row) {
    Claim first = row.parse(Claim.parser());
    String firstKey = SubtreeRows.getFirstKey(row);
    String prefix = SubtreeRows.getRootPrefix(row);
    Map<String, Claim> claims = new LinkedHashMap<>();
    claims.put(
        firstKey,
        first.toBuilder()
            .clearSiblings()
            .clearCompressedSiblings()
            .clearCompressedSiblingCount()
            .clearSwitchEpochSecond()
            .build());
    for (Claim part :
        List.of(first, Compression.parseFrame(Claim.parser(), first.getCompressedSiblings()))) {
      part.getSiblingsMap().forEach((name, claim) -> claims.put(prefix + name, claim));
    }
    return claims;
  }

  public static CompletableFuture<Optional<Claim>> findClaim(RowFinder rows, String key) {
    List<Claim> found = new ArrayList<>();
    return scanSubtreeRows(
            rows,
            ReconcilerKeys.getParentPrefix(key),
            claims -> Optional.ofNullable(claims.get(key)).ifPresent(found::add))
        .thenCompose(
            unused -> found.isEmpty() ? findClaims(rows, Set.of(key)) : completedFuture(found))
        .thenApply(claims -> claims.stream().findFirst());
  }

  /**
   * Visits each subtree row that may have a key in the directory {@code prefix}. A claim moves only
   * to the row of a deeper directory, so they are read from the top down, and before the rows of
   * siblings.
   */
  public static CompletableFuture<Void> scanSubtreeRows(
      RowFinder rows, String prefix, Consumer<Map<String, Claim>> visitor) {
    CompletableFuture<Void> scanned = completedFuture(null);
    for (String root : Iterables.concat(List.of(""), ReconcilerKeys.getDirectoryPrefixes(prefix))) {
      scanned =
          scanned.thenCompose(
              unused ->
                  rows.scanRows(
                      List.of(rows.rowKeys().getPartition(root)),
                      Table.CLAIM.newKey().add(SubtreeRows.getSubtreeScope(root)),
                      page -> {
                        page.forEach(row -> visitor.accept(parseClaims(row)));
                        return completedFuture(true);
                      }));
    }
    return scanned;
  }

  /** Returns the claims on the sibling {@code keys}, but may miss those in subtree rows. */
  public static CompletableFuture<List<Claim>> findClaims(RowFinder rows, Set<String> keys) {
    String lastKey = Collections.max(keys, Rows::compareText);
    RowAddress address = rows.rowKeys().locateClaim(lastKey);
    List<Claim> found = new ArrayList<>();
    return rows.scanRows(
            List.of(address.partition()),
            rows.rowKeys().locateClaim(ReconcilerKeys.getParentPrefix(lastKey)).key(),
            RowFinder.getSuccessor(address.key()),
            page -> {
              page.forEach(
                  row -> found.addAll(Maps.filterKeys(parseClaims(row), keys::contains).values()));
              return completedFuture(found.size() < keys.size());
            })
        .thenApply(unused -> found);
  }
}
