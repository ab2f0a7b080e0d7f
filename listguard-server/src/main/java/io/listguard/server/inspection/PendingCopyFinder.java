package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/** Finds the files whose copy has been made, while their entries still refer to its source. */
record PendingCopyFinder(RowFinder rowFinder, StoreProbe probe) {
  /** Returns the names of those {@code files} whose copy the store has acknowledged or shows. */
  CompletableFuture<Set<String>> findCopiedNames(DirectoryView view, List<NamedSlot> files) {
    Set<String> names = new ConcurrentSkipListSet<>();
    return Futures.runAll(
            files.isEmpty() ? List.<String>of() : List.of(view.prefix(), StagingKeys.PREFIX),
            prefix ->
                findWriteClaims(prefix, view.withSlots(files))
                    .thenCompose(claims -> addCopiedNames(prefix, claims, names)))
        .thenApply(unused -> names);
  }

  /** Returns the claims under {@code prefix} that copy the slots of {@code view}, by key. */
  private CompletableFuture<Map<String, Claim>> findWriteClaims(String prefix, DirectoryView view) {
    Map<String, Claim> claims = new LinkedHashMap<>();
    Consumer<Map<String, Claim>> collector =
        found -> claims.putAll(Maps.filterValues(found, claim -> copiesSlot(claim, view)));
    return ClaimRows.scanSubtreeRows(rowFinder, prefix, collector)
        .thenCompose(
            unused ->
                rowFinder.scanRows(
                    List.of(rowFinder.rowKeys().getPartition(prefix)),
                    Table.CLAIM.newKey().add(prefix),
                    page -> {
                      page.forEach(row -> collector.accept(ClaimRows.parseClaims(row)));
                      return completedFuture(true);
                    }))
        .thenApply(unused -> claims);
  }

  private static boolean copiesSlot(Claim claim, DirectoryView view) {
    Claim.Write write = claim.getWrite();
    return write.getDirectoryId() == view.directory().getId()
        && view.slots().containsKey(write.getName())
        && view.getSlot(write.getName()).getVersion() == write.getSlotVersion();
  }

  private CompletableFuture<Void> addCopiedNames(
      String prefix, Map<String, Claim> claims, Set<String> names) {
    return probe
        .observeKeys(prefix, claims.keySet())
        .thenAccept(
            observation ->
                claims.forEach(
                    (key, claim) -> {
                      if (claim.getAcknowledged() || observation.contains(key)) {
                        names.add(claim.getWrite().getName());
                      }
                    }));
  }
}
