package io.listguard.server.bucket.rows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.index.format.Compression;
import io.listguard.server.index.format.Rows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The encoding of claims. Claims on sibling keys that are made together share one row and one
 * deadline. The row is stored under the lowest key, and is only ever replaced as a whole.
 *
 * <p>The first claim, the number of siblings and those with a problem stay uncompressed, because
 * every scan of the queue reads them.
 */
public final class ClaimRows {
  /** The frame of fewer siblings would be about as large as their messages. */
  private static final int MIN_COMPRESSED_SIBLING_COUNT = 2;

  private ClaimRows() {}

  /** Returns the row for {@code claims}, whose keys have the same parent prefix. */
  public static StoredRow createRow(ReconcilerKeys rowKeys, Map<String, Claim> claims) {
    String firstKey = Collections.min(claims.keySet(), Rows::compareText);
    int prefixLength = ReconcilerKeys.getParentPrefix(firstKey).length();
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
    return new StoredRow(rowKeys.locateClaim(firstKey), first.build().toByteString());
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
    String firstKey = ReconcilerKeys.getObjectKey(row);
    String prefix = ReconcilerKeys.getParentPrefix(firstKey);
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

  /** Scans the claims of the siblings of {@code key} for its own. */
  public static CompletableFuture<Optional<Claim>> findClaim(RowFinder rows, String key) {
    return findClaims(rows, Set.of(key)).thenApply(found -> found.stream().findFirst());
  }

  /** Returns the claims on {@code keys}, which have the same parent prefix. */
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
