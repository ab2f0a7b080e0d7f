package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Response;
import io.listguard.server.admin.TokenRegistry;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.BackupSupport;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.transaction.DirectoryRead;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.proto.NamedSlot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the requests of backup.proto. The caller keeps the state, so any node serves any step.
 */
public final class BackupService {
  private static final int PAGE_SIZE = 2048;
  private static final Duration PIN_DURATION = Duration.ofMinutes(5);
  private static final Duration PIN_RENEWAL_INTERVAL = Duration.ofSeconds(20);

  private record Pin(long timestamp, long renewalTimestamp) {}

  private final Index index;
  private final long incarnation;
  private final BackupSupport reconciler;
  private final TokenRegistry tokens;
  private volatile Pin lastPin = new Pin(0, 0);

  public BackupService(
      Index index, long incarnation, BackupSupport reconciler, TokenRegistry tokens) {
    this.index = index;
    this.incarnation = incarnation;
    this.reconciler = reconciler;
    this.tokens = tokens;
  }

  /** Returns a handler that passes all other requests to {@code next}. */
  public RequestHandler createHandler(RequestHandler next) {
    return (principal, request) ->
        request.message().hasBackup()
            ? handleRequest(request.message().getBackup())
                .thenApply(result -> RpcMessage.of(Response.newBuilder().setBackup(result).build()))
            : next.handle(principal, request);
  }

  public CompletableFuture<BackupResponse> handleRequest(BackupRequest request) {
    return Futures.recover(
        runOperation(request).thenApply(BackupResponse.Builder::build),
        ObjectStoreException.class,
        failure -> CompletableFuture.failedFuture(StoreView.toRequestException(failure)));
  }

  private CompletableFuture<BackupResponse.Builder> runOperation(BackupRequest request) {
    var response = BackupResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case BEGIN_BACKUP -> createHeader().thenApply(response::setHeader);
      case READ_PAGE -> readPage(request.getReadPage()).thenApply(response::setPage);
      case BEGIN_RESTORE ->
          reconciler.beginRestore(request.getBeginRestore()).thenApply(response::setTakeover);
      case RESTORE_TOKENS ->
          tokens.importTokens(request.getRestoreTokens()).thenApply(unused -> response);
      case WRITE_PAGE ->
          reconciler.writePage(request.getWritePage()).thenApply(response::setDirectoryId);
      case FINISH_RESTORE -> reconciler.finishRestore().thenApply(unused -> response);
      case OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "Unknown backup operation");
    };
  }

  private CompletableFuture<BackupHeader> createHeader() {
    var header =
        BackupHeader.newBuilder()
            .setFormatVersion(BackupReader.FORMAT_VERSION)
            .setIncarnation(incarnation);
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> reconciler.addCutoffs(header.setTimestamp(timestamp)))
        .thenCompose(unused -> tokens.exportTokens())
        .thenApply(exported -> header.setTokens(exported).build());
  }

  private CompletableFuture<BackupPage> readPage(BackupPageRequest request) {
    return index
        .catchUpTo(request.getTimestamp())
        .thenCompose(now -> renewPin(request.getTimestamp(), now))
        .thenCompose(
            unused ->
                index
                    .getDirectories()
                    .scanPage(
                        request.getDirectoryId(),
                        request.getTombstones(),
                        request.getStartAfter(),
                        PAGE_SIZE,
                        request.getTimestamp()))
        .thenApply(read -> toPage(request, read));
  }

  private CompletableFuture<Void> renewPin(long timestamp, long now) {
    Pin pin = lastPin;
    if (pin.timestamp() == timestamp
        && now - pin.renewalTimestamp() < PIN_RENEWAL_INTERVAL.toNanos()) {
      return completedFuture(null);
    }
    return index
        .pinSnapshot(timestamp, PIN_DURATION)
        .thenRun(() -> lastPin = new Pin(timestamp, now));
  }

  /** The tombstones of an authoritative directory hide nothing, and are omitted. */
  private static BackupPage toPage(BackupPageRequest request, DirectoryRead read) {
    var page =
        BackupPage.newBuilder().setDirectoryId(request.getDirectoryId()).setMerged(read.merged());
    for (NamedSlot named : read.slots()) {
      BackupSlot.Builder slot = page.addSlotsBuilder().setName(named.getName());
      if (named.getSlot().hasEntry()) {
        slot.setEntry(named.getSlot().getEntry());
      }
    }
    String resumeAfter = read.resumeAfter();
    if (resumeAfter != null) {
      page.setNextRequest(request.toBuilder().setStartAfter(resumeAfter));
    } else if (read.merged() && !request.getTombstones()) {
      page.setNextRequest(request.toBuilder().setTombstones(true).clearStartAfter());
    }
    return page.build();
  }
}
