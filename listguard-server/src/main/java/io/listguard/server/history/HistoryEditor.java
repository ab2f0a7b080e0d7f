package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HistoryRules;
import io.listguard.protocol.wire.SnapshotCreation;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.namespace.HistoryTable;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceErrors;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Changes the retention rules and the snapshots. Each change is one write of their row. */
record HistoryEditor(NamespaceService namespace, StoreClock clock) {
  static final int MAX_SNAPSHOT_COUNT = 1000;
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_CHANGE_TOKEN_COUNT = 1024;
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  /** Edits the rules of {@code table}, and adds its own conditions to {@code transaction}. */
  private interface Change {
    CompletableFuture<Void> apply(
        HistoryTable table, HistoryRules.Builder rules, Transaction transaction);
  }

  CompletableFuture<Void> setRetention(NamespacePath path, long keepSeconds, long changeToken) {
    checkDuration("set_keep_seconds", keepSeconds);
    return commitChange(
        changeToken,
        (table, rules, transaction) -> {
          rules.clearRetentionRules();
          table.getRules().getRetentionRulesList().stream()
              .filter(rule -> !rule.getPath().equals(path.toString()))
              .forEach(rules::addRetentionRules);
          // A rule of 0 only exempts its path from that of an ancestor.
          if (keepSeconds > 0
              || table.withRules(rules.build()).getKeepSeconds(path, /* directory= */ false) > 0) {
            rules.addRetentionRulesBuilder().setPath(path.toString()).setKeepSeconds(keepSeconds);
          }
          return keepSeconds == 0 ? completedFuture(null) : requireDirectory(path);
        });
  }

  private CompletableFuture<Void> requireDirectory(NamespacePath path) {
    return namespace
        .lookUp(path)
        .thenAccept(
            entry -> {
              if (!entry.hasDirectory()) {
                throw NamespaceErrors.create(ErrorCode.NOT_A_DIRECTORY, path);
              }
            });
  }

  private static void checkDuration(String fieldName, long seconds) {
    if (seconds < 0 || seconds > MAX_DURATION.toSeconds()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "%s must be from 0 to %d, not %d"
              .formatted(fieldName, MAX_DURATION.toSeconds(), seconds));
    }
  }

  CompletableFuture<Void> createSnapshot(
      NamespacePath path, SnapshotCreation creation, long changeToken) {
    String name = creation.getName();
    checkDuration("lifetime_seconds", creation.getLifetimeSeconds());
    if (!NamespacePath.isValidName(name) || Utf8.encodedLength(name) > MAX_NAME_BYTES) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "A snapshot's name must be 1 to %d bytes without NUL or '/', and not '.' or '..'"
              .formatted(MAX_NAME_BYTES));
    }
    return commitChange(
        changeToken,
        (table, rules, transaction) -> {
          if (table.getSnapshots(path).containsKey(name)) {
            throw new RequestException(
                ErrorCode.ALREADY_EXISTS, path + " already has a snapshot '" + name + "'");
          }
          if (rules.getSnapshotsCount() >= MAX_SNAPSHOT_COUNT) {
            throw new RequestException(
                ErrorCode.LIMIT_EXCEEDED,
                "A cluster can have " + MAX_SNAPSHOT_COUNT + " snapshots; delete one first");
          }
          rules.setGeneration(rules.getGeneration() + 1);
          TreeSnapshot.Builder snapshot =
              rules
                  .addSnapshotsBuilder()
                  .setPath(path.toString())
                  .setName(name)
                  .setGeneration(rules.getGeneration())
                  .addTrackedPaths(path.toString());
          return clock
              .requirePreciseEstimate()
              .thenCompose(unused -> requireDirectory(path))
              .thenCompose(unused -> namespace.getIndex().takeTimestamp())
              .thenCompose(timestamp -> bindSnapshot(snapshot, path, transaction, timestamp))
              .thenRun(
                  () -> {
                    snapshot.setCreationTimeMillis(
                        namespace.getIndex().getScheduler().currentTimeMillis());
                    if (creation.getLifetimeSeconds() != 0) {
                      snapshot.setExpiryEpochSecond(
                          clock.estimateTime().latestSecond() + creation.getLifetimeSeconds());
                    }
                  });
        });
  }

  /** Checks the tree, and requires that {@code path} leads to the same directory at the commit. */
  private CompletableFuture<Void> bindSnapshot(
      TreeSnapshot.Builder snapshot, NamespacePath path, Transaction transaction, long timestamp) {
    return locateDirectory(path, timestamp)
        .thenCompose(
            checked ->
                new IndexedTreeCheck(namespace, checked)
                    .checkTree(transaction, timestamp)
                    .thenCompose(
                        result -> {
                          if (result.mergedPath().isPresent()) {
                            throw createImportError(result.mergedPath().get(), path);
                          }
                          snapshot.setDirectoryId(checked.getId()).setTimestamp(result.timestamp());
                          transaction.requireUnmoved(checked.pathIds(), timestamp);
                          return requireFreeName(checked, transaction, timestamp);
                        }));
  }

  private CompletableFuture<IndexedDirectory> locateDirectory(NamespacePath path, long timestamp) {
    return namespace
        .getPaths()
        .locate(path, timestamp)
        .thenApply(
            location -> {
              if (location instanceof Location.Directory found) {
                return found.directory();
              }
              throw location instanceof Location.Unindexed
                  ? createImportError(path, path)
                  : NamespaceErrors.create(ErrorCode.NOT_FOUND, path);
            });
  }

  private static RequestException createImportError(NamespacePath merged, NamespacePath path) {
    return new RequestException(
        ErrorCode.PRECONDITION_FAILED,
        "%s is read from the bucket, which keeps no history. Run `listguard import %s` first"
            .formatted(merged, path));
  }

  private CompletableFuture<Void> requireFreeName(
      IndexedDirectory directory, Transaction transaction, long timestamp) {
    var position = new Position(directory, NamespacePath.SNAPSHOT_DIRECTORY_NAME);
    return namespace
        .getIndex()
        .getDirectories()
        .getSlots(directory.getId(), List.of(position.name()), timestamp, timestamp)
        .thenAccept(
            read -> {
              if (read.slots().get(0).getSlot().hasEntry()) {
                throw new RequestException(
                    ErrorCode.PRECONDITION_FAILED,
                    position.toPath()
                        + " exists, and the snapshots are read there. Rename it with `listguard mv` first");
              }
              transaction.requireNoEntry(position.toSlotKey());
            });
  }

  CompletableFuture<Void> deleteSnapshot(NamespacePath path, String name, long changeToken) {
    return commitChange(
        changeToken,
        (table, rules, transaction) -> {
          TreeSnapshot snapshot = table.getSnapshots(path).get(name);
          if (snapshot == null) {
            throw new RequestException(
                ErrorCode.NOT_FOUND, path + " has no snapshot '" + name + "'");
          }
          rules.removeSnapshots(table.getRules().getSnapshotsList().indexOf(snapshot));
          return completedFuture(null);
        });
  }

  CompletableFuture<Void> deleteExpiredSnapshots(HistoryTable table, long nowSecond) {
    List<TreeSnapshot> kept =
        table.getRules().getSnapshotsList().stream()
            .filter(
                snapshot ->
                    snapshot.getExpiryEpochSecond() == 0
                        || snapshot.getExpiryEpochSecond() >= nowSecond)
            .toList();
    if (kept.size() == table.getRules().getSnapshotsCount()) {
      return completedFuture(null);
    }
    Transaction transaction = namespace.getIndex().beginBackgroundTransaction();
    table
        .withRules(table.getRules().toBuilder().clearSnapshots().addAllSnapshots(kept).build())
        .writeTo(transaction);
    return transaction.commit().thenRun(() -> {});
  }

  /** Fails with a {@link ConflictException} if another change comes first. */
  private CompletableFuture<Void> commitChange(long changeToken, Change change) {
    return namespace
        .getHistory()
        .readCurrentTable()
        .thenCompose(
            table -> {
              List<Long> tokens = new ArrayList<>(table.getRules().getChangeTokensList());
              if (tokens.contains(changeToken)) {
                return completedFuture(null);
              }
              if (changeToken != 0) {
                tokens.add(changeToken);
              }
              HistoryRules.Builder rules =
                  table.getRules().toBuilder()
                      .clearChangeTokens()
                      .addAllChangeTokens(
                          Iterables.skip(
                              tokens, Math.max(0, tokens.size() - MAX_CHANGE_TOKEN_COUNT)));
              Transaction transaction = namespace.getIndex().beginTransaction();
              return change
                  .apply(table, rules, transaction)
                  .thenCompose(
                      unused -> {
                        table.withRules(rules.build()).writeTo(transaction);
                        return transaction.commit();
                      })
                  .thenRun(() -> {});
            });
  }
}
