package io.listguard.server.reconciler;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.history.HistoryService;
import io.listguard.server.importer.FallbackFinder;
import io.listguard.server.importer.MissingObjectChecker;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.SnapshotPinner;
import io.listguard.server.inspection.BacklogCounter;
import io.listguard.server.inspection.DisplacedObjectFinder;
import io.listguard.server.inspection.Explainer;
import io.listguard.server.inspection.PageChecker;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.delete.UnlistedDeleter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Answers the requests about the bucket and the reconciler's work. */
final class OverlayService {
  private final ReconcilerParts parts;
  private final MissingObjectChecker missingObjects;
  private final Explainer explainer;
  private final PageChecker pageChecker;
  private final BacklogCounter backlogCounter;

  OverlayService(ReconcilerParts parts) {
    this.parts = parts;
    missingObjects = new MissingObjectChecker(parts.directChanges, parts.namespace.getPaths());
    explainer =
        new Explainer(parts.scheduler, parts.config, parts.index, parts.rowFinder, parts.probe);
    pageChecker =
        new PageChecker(
            parts.scheduler,
            parts.config,
            parts.namespace,
            parts.index,
            parts.rowKeys,
            parts.recorder,
            parts.rowFinder,
            parts.views,
            parts.probe,
            parts.filter,
            parts.hiddenObjects,
            parts.directChanges,
            parts.directoryLimiter,
            new SnapshotPinner(parts.index));
    backlogCounter =
        new BacklogCounter(
            parts.scheduler,
            parts.config,
            parts.rowKeys,
            parts.rowFinder,
            parts.views,
            parts.probe,
            parts.unownedObjects);
  }

  CompletableFuture<OverlayResponse> handleRequest(
      OverlayRequest request, String principal, boolean fromGateway) {
    return Futures.call(() -> dispatchRequest(request, principal, fromGateway))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                return response.build();
              }
              Throwable cause = Futures.unwrap(failure);
              if (cause instanceof ConflictException) {
                throw new RequestException(
                    ErrorCode.OVERLOADED, cause.getMessage() + "; retry later");
              }
              throw cause instanceof ObjectStoreException
                  ? StoreView.toRequestException(cause)
                  : new CompletionException(cause);
            });
  }

  private CompletableFuture<OverlayResponse.Builder> dispatchRequest(
      OverlayRequest request, String principal, boolean fromGateway) {
    var response = OverlayResponse.newBuilder();
    return switch (request.getBodyCase()) {
      case UPLOAD_LEASE ->
          parts
              .ownership
              .requireNoConflict()
              .thenCompose(
                  unused ->
                      parts.leases.grantLease(request.getUploadLease().getLeaseId(), principal))
              .thenApply(response::setUploadLease);
      case GET_BACKLOG ->
          readBacklog(request.getGetBacklog(), request).thenApply(response::setBacklog);
      case EXPLAIN ->
          explainer
              .explainPath(NamespacePath.parse(request.getExplain()), request.getIndexOnly())
              .thenApply(response::setExplanation);
      case START_IMPORT ->
          parts
              .importer
              .startImport(NamespacePath.parse(request.getStartImport()), request.getImportToken())
              .thenCompose(unused -> readBacklog(request.getStartImport(), request))
              .thenApply(response::setBacklog);
      case REFRESH_FILE ->
          parts
              .ownership
              .requireNoConflict()
              .thenCompose(
                  unused ->
                      parts.importer.refreshFile(NamespacePath.parse(request.getRefreshFile())))
              .thenApply(unused -> response);
      case CHECK_MISSING_OBJECT ->
          parts
              .ownership
              .requireNoConflict()
              .thenCompose(
                  unused ->
                      missingObjects.checkFile(
                          NamespacePath.parse(request.getCheckMissingObject())))
              .thenApply(response::setObjectMissing);
      case FIND_FALLBACK ->
          new FallbackFinder(parts.rowFinder, parts.probe, parts.namespace.getPaths())
              .findFallbackObject(request.getFindFallback());
      case GET_HIDDEN_OBJECTS ->
          parts
              .hiddenObjects
              .reportHidden(NamespacePath.parse(request.getGetHiddenObjects()))
              .thenApply(response::setHiddenObjects);
      case DELETE_UNLISTED ->
          createUnlistedDeleter()
              .deleteUnlisted(request.getDeleteUnlisted(), fromGateway)
              .thenApply(response::setFoundUnlisted)
              .thenCompose(
                  result ->
                      result.getFoundUnlisted()
                          ? CompletableFuture.completedFuture(result)
                          : createUnlistedDeleter()
                              .addReturnDelay(request.getDeleteUnlisted(), result));
      case GET_STORE_TIME ->
          createUnlistedDeleter().getLatestSecond().thenApply(response::setStoreEpochSecond);
      case CHANGE_MODE ->
          parts
              .modeEditor
              .changeMode(request.getChangeMode())
              .thenApply(response::setReturnDelaySeconds);
      case LIST_MODE_RULES ->
          parts
              .modeEditor
              .listRules(NamespacePath.parse(request.getListModeRules()))
              .thenApply(response::setModeRules);
      case HISTORY ->
          new HistoryService(parts.namespace, parts.rowFinder, parts.clock)
              .handleRequest(request.getHistory())
              .thenApply(response::setHistory);
      case CHECK -> pageChecker.checkPage(request.getCheck()).thenApply(response::setCheck);
      case BODY_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "OverlayRequest has no body");
    };
  }

  private UnlistedDeleter createUnlistedDeleter() {
    return new UnlistedDeleter(
        parts.namespace, parts.retainedTombstones, parts.clock, parts.listener.modes);
  }

  private CompletableFuture<Backlog> readBacklog(String pathText, OverlayRequest request) {
    NamespacePath path = NamespacePath.parse(pathText);
    return parts
        .ownership
        .requireNoConflict()
        .thenCompose(unused -> backlogCounter.readBacklog(path, request.getNeedsImportCount()))
        .thenCompose(
            backlog ->
                request.hasSearchKey()
                    ? new DisplacedObjectFinder(
                            parts.namespace.getPaths(),
                            parts.rowFinder,
                            parts.views,
                            DisplacedObjectFinder.MAX_KEYS_PER_SEARCH)
                        .completeBacklog(backlog, path, request.getSearchKey())
                    : CompletableFuture.completedFuture(backlog));
  }
}
