package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryStateRequest;
import io.listguard.protocol.wire.DirectoryStates;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.ProtectedPathList;
import io.listguard.server.admin.TokenRegistry;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.SnapshotPinner;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.ProtectedPaths;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.BackupRows;
import io.listguard.server.reconciler.BackupSupport;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Answers the requests of backup.proto, except those of {@link NodeWorkers}. The caller keeps the
 * state, so any node serves any step.
 */
public final class BackupService {
  static final int PAGE_SIZE = 2048;

  /** The pages that a node reads are those of that format. The writer adds the segments. */
  private static final int PAGE_FORMAT_VERSION = 2;

  /** An older command would keep the old cluster's staging keys; see {@link StagingCopier}. */
  private static final int MIN_RESTORE_WIRE_VERSION = 5;

  private final Index index;
  private final long incarnation;
  private final BackupSupport reconciler;
  private final BackupRows rows;
  private final TokenRegistry tokens;
  private final ProtectedPaths protectedPaths;
  private final SnapshotPinner pinner;

  public BackupService(
      Index index,
      long incarnation,
      BackupSupport reconciler,
      TokenRegistry tokens,
      ProtectedPaths protectedPaths) {
    this.index = index;
    this.incarnation = incarnation;
    this.reconciler = reconciler;
    this.rows = reconciler.getRows();
    this.tokens = tokens;
    this.protectedPaths = protectedPaths;
    pinner = new SnapshotPinner(index);
  }

  public CompletableFuture<BackupResponse> handleRequest(BackupRequest request, int wireVersion) {
    if (request.hasBeginRestore() && wireVersion < MIN_RESTORE_WIRE_VERSION) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "A restore needs wire version %d, but the command has %d. Upgrade the command"
              .formatted(MIN_RESTORE_WIRE_VERSION, wireVersion));
    }

    return Futures.recover(
        reconciler
            .enterPhase(request.getAttemptTimestamp(), request.getPhase())
            .thenCompose(precondition -> runOperation(request, precondition))
            .thenApply(BackupResponse.Builder::build),
        ObjectStoreException.class,
        failure -> CompletableFuture.failedFuture(StoreView.toRequestException(failure)));
  }

  private CompletableFuture<BackupResponse.Builder> runOperation(
      BackupRequest request, Consumer<Transaction> precondition) {
    var response = BackupResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case BEGIN_BACKUP -> createHeader().thenApply(response::setHeader);
      case READ_PAGE -> readPage(request.getReadPage()).thenApply(response::setPage);
      case READ_PAGES ->
          Futures.mapAll(checkCount(request.getReadPages().getRequestsList()), this::readPage)
              .thenApply(response::addAllPages);
      case READ_DIRECTORY_STATES ->
          readStates(request.getReadDirectoryStates()).thenApply(response::setDirectoryStates);
      case READ_STORED_OWNED_ROWS ->
          rows.readStoredRows(request.getReadStoredOwnedRows()).thenApply(response::setStoredRows);
      case BEGIN_RESTORE ->
          reconciler
              .beginRestore(
                  request.getBeginRestore(), request.getBackupIncarnation(), request.getAttemptId())
              .thenApply(response::setTakeover);
      case RESTORE_TOKENS ->
          reconciler
              .requireUnfinishedRestore()
              .thenCompose(unused -> tokens.importTokens(request.getRestoreTokens()))
              .thenApply(unused -> response);
      case RESTORE_PROTECTED_PATHS ->
          reconciler
              .requireUnfinishedRestore()
              .thenCompose(
                  unused ->
                      protectedPaths.restorePaths(request.getRestoreProtectedPaths(), precondition))
              .thenApply(unused -> response);
      case RESTORE_MODE_RULES ->
          reconciler
              .requireUnfinishedRestore()
              .thenCompose(
                  unused ->
                      reconciler
                          .getModeEditor()
                          .restoreRules(request.getRestoreModeRules(), precondition))
              .thenApply(unused -> response);
      case READ_SNAPSHOT_PAGE ->
          reconciler
              .getSnapshots()
              .readPage(request.getReadSnapshotPage())
              .thenApply(response::setSnapshotPage);
      case WRITE_SNAPSHOT_PAGE ->
          reconciler
              .requireUnfinishedRestore()
              .thenCompose(
                  unused ->
                      reconciler
                          .getSnapshots()
                          .writePage(request.getWriteSnapshotPage(), precondition))
              .thenApply(response::setSnapshotPage);
      case ERASE_PAGE -> reconciler.erasePage(precondition).thenApply(response::setErased);
      case WRITE_PAGE ->
          reconciler
              .writePages(List.of(request.getWritePage()), precondition)
              .thenApply(
                  ids -> response.setDirectoryId(ids.isEmpty() ? 0 : ids.get(ids.size() - 1)));
      case WRITE_PAGES ->
          reconciler
              .writePages(checkCount(request.getWritePages().getPagesList()), precondition)
              .thenApply(response::addAllDirectoryIds);
      case RESTORE_ROWS ->
          reconciler
              .writeRows(request.getRestoreRows(), precondition)
              .thenApply(response::addAllUnreferencedKeys);
      case FINISH_RESTORE ->
          reconciler
              .finishRestore(
                  () ->
                      importProtections(precondition)
                          .thenCompose(unused -> tokens.importTokens(request.getFinalTokens())),
                  precondition)
              .thenApply(unused -> response);
      case COUNT_WORKERS, RUN_TASK, OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "Unknown backup operation");
    };
  }

  private static <T> List<T> checkCount(List<T> directories) {
    if (directories.size() > SubtreeSegmentWriter.MAX_DIRECTORIES_PER_REQUEST) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A request can have %d directories, not %d"
              .formatted(SubtreeSegmentWriter.MAX_DIRECTORIES_PER_REQUEST, directories.size()));
    }
    return directories;
  }

  /** Either source can be the later, so the stricter protection of a path comes last and wins. */
  private CompletableFuture<Void> importProtections(Consumer<Transaction> precondition) {
    return reconciler
        .readInheritedProtections()
        .thenCombine(
            protectedPaths.listPaths(NamespacePath.ROOT),
            (inherited, restored) ->
                Stream.concat(inherited.stream(), restored.getPathsList().stream())
                    .sorted(Comparator.comparing(ProtectedPath::getAllowS3Deletes).reversed())
                    .toList())
        .thenCompose(
            paths ->
                paths.isEmpty()
                    ? completedFuture(null)
                    : protectedPaths.restorePaths(
                        ProtectedPathList.newBuilder().addAllPaths(paths).build(), precondition));
  }

  private CompletableFuture<BackupHeader> createHeader() {
    return rows.takeSnapshot()
        .thenApply(
            header ->
                header
                    .setFormatVersion(PAGE_FORMAT_VERSION)
                    .setIncarnation(incarnation)
                    .setPartitionCount(index.getPartitionCount()))
        .thenCompose(header -> tokens.exportTokens().thenApply(header::setTokens))
        .thenCompose(
            header ->
                reconciler
                    .getModeEditor()
                    .listRules(NamespacePath.ROOT)
                    .thenApply(header::setModeRules))
        .thenCompose(
            header ->
                protectedPaths
                    .listPaths(NamespacePath.ROOT)
                    .thenApply(paths -> header.setProtectedPaths(paths).build()));
  }

  private CompletableFuture<BackupPage> readPage(BackupPageRequest request) {
    if (request.getListImports()) {
      return rows.listPendingImports()
          .thenApply(imports -> BackupPage.newBuilder().setPendingImports(imports).build());
    }
    if (request.hasCursor()) {
      return rows.readPage(request);
    }
    return prepareTimestamp(request.getTimestamp())
        .thenCompose(
            timestamp -> {
              if (request.getHoldEpochSecond() != 0) {
                return rows.hasEarlierPrefixLock(request.getHoldEpochSecond())
                    .thenApply(
                        locked ->
                            BackupPage.newBuilder()
                                .setHeld(locked && !request.getIgnoreHolds())
                                .build());
              }
              return (request.getAdoptedPrefix().isEmpty()
                      ? readSlots(request, timestamp)
                      : readAdoptions(request))
                  .thenCompose(page -> addAdoptedMarker(request, page));
            });
  }

  /** Pins and returns {@code requested}, or returns a new timestamp for 0. */
  private CompletableFuture<Long> prepareTimestamp(long requested) {
    return requested == 0
        ? index.takeTimestamp()
        : pinner.renewPin(requested).thenApply(unused -> requested);
  }

  private CompletableFuture<DirectoryStates> readStates(DirectoryStateRequest request) {
    List<Long> directoryIds = checkCount(request.getDirectoryIdsList());
    return prepareTimestamp(request.getTimestamp())
        .thenCompose(
            timestamp -> new DirectoryStateReader(index).readStates(directoryIds, timestamp));
  }

  private CompletableFuture<BackupPage> addAdoptedMarker(
      BackupPageRequest request, BackupPage page) {
    return DirectoryIds.isBacked(request.getDirectoryId())
            && request.getStartAfter().isEmpty()
            && !request.getTombstones()
            && !page.getHeld()
        ? rows.hasAdoptedMarker(request.getDirectoryId())
            .thenApply(found -> page.toBuilder().setHasAdoptedMarker(found).build())
        : completedFuture(page);
  }

  private CompletableFuture<DirectoryRead> scanPage(BackupPageRequest request, long timestamp) {
    return index
        .getDirectories()
        .scanPage(
            request.getDirectoryId(),
            request.getTombstones(),
            request.getStartAfter(),
            PAGE_SIZE,
            timestamp);
  }

  /** The tombstones of an authoritative directory hide nothing, and are omitted. */
  private CompletableFuture<BackupPage> readSlots(BackupPageRequest request, long timestamp) {
    return scanPage(request, timestamp)
        .thenCompose(
            read -> {
              BackupPage.Builder page =
                  toPage(request, read, named -> true).setMerged(read.merged());
              boolean lastOfEntries = !request.getTombstones() && read.resumeAfter() == null;
              if (lastOfEntries && read.merged()) {
                page.setNextRequest(request.toBuilder().setTombstones(true).clearStartAfter());
              }
              return lastOfEntries && read.slots().isEmpty()
                  ? rows.readMarkerKeys(request.getDirectoryId())
                      .thenApply(keys -> page.addAllMarkerKeys(keys).build())
                  : completedFuture(page.build());
            });
  }

  /**
   * When a directory's import ends, the files that no client has changed are still at their keys.
   */
  private CompletableFuture<BackupPage> readAdoptions(BackupPageRequest request) {
    String prefix = request.getAdoptedPrefix();
    Predicate<NamedSlot> isAdopted =
        named -> {
          Entry entry = named.getSlot().getEntry();
          return entry.getFile().getObjectKey().equals(prefix + named.getName())
              || entry.getDirectory().getBackingPrefix().equals(prefix + named.getName() + "/");
        };
    return rows.isPrefixLocked(prefix)
        .thenCompose(
            locked ->
                index
                    .takeTimestamp()
                    .thenCompose(
                        now ->
                            findImportTimestamp(
                                request.getDirectoryId(),
                                now,
                                locked && !request.getIgnoreHolds())))
        .thenCompose(
            timestamp ->
                timestamp == 0
                    ? completedFuture(BackupPage.newBuilder().setHeld(true).build())
                    : scanPage(request, Math.max(timestamp, request.getTimestamp()))
                        .thenApply(
                            read -> toPage(request, read, isAdopted).setMerged(true).build()));
  }

  /** Returns {@code now} for a directory that no hold will import, and 0 while one has yet to. */
  private CompletableFuture<Long> findImportTimestamp(long directoryId, long now, boolean locked) {
    return index
        .getDirectories()
        .getSlots(directoryId, List.of(), now, now)
        .thenApply(read -> !read.merged() ? read.importTimestamp() : locked ? 0 : now);
  }

  private static BackupPage.Builder toPage(
      BackupPageRequest request, DirectoryRead read, Predicate<NamedSlot> selector) {
    var page = BackupPage.newBuilder().setDirectoryId(request.getDirectoryId());
    for (NamedSlot named : read.slots()) {
      if (selector.test(named)) {
        BackupSlot.Builder slot = page.addSlotsBuilder().setName(named.getName());
        if (named.getSlot().hasEntry()) {
          slot.setEntry(named.getSlot().getEntry());
        } else {
          slot.setRemoval(named.getSlot().getRemoval().toByteString());
        }
      }
    }
    String resumeAfter = read.resumeAfter();
    return resumeAfter == null
        ? page
        : page.setNextRequest(request.toBuilder().setStartAfter(resumeAfter));
  }
}
