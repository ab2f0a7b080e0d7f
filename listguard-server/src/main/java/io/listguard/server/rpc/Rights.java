package io.listguard.server.rpc;

import io.listguard.protocol.Grants;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.GatewayRequest;
import io.listguard.protocol.wire.Grant;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.ResolveRequest;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.Right;
import io.listguard.protocol.wire.Target;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Decides whether a principal's grants cover a request. */
public final class Rights {
  private Rights() {}

  /** Throws {@code PERMISSION_DENIED} unless the grants cover every path of {@code request}. */
  public static void checkRequest(Principal principal, Request request) {
    if (request.getAdmin().hasListKeyPairs() || request.getAdmin().hasReportGateway()) {
      checkGateway(principal);
      return;
    }
    Right required = getRequiredRight(request);
    if (coversAnyPath(principal, required, request)) {
      return;
    }
    // Clients look up the ancestors of the paths that they create.
    boolean allowAncestors = request.hasLookup() || request.hasResolve() || request.hasWatchPath();
    getPaths(request)
        .map(NamespacePath::parse)
        .forEach(path -> Grants.checkPath(principal, required, path, allowAncestors));
  }

  /**
   * Throws {@code PERMISSION_DENIED} if {@code response} has a file that is only an ancestor of a
   * grant.
   */
  public static void checkResponse(Principal principal, Request request, Response response) {
    if ((response.getLookup().hasFile() || response.getResolvedChild().hasFile())
        && !coversAnyPath(principal, Right.RIGHT_READ, request)) {
      getPaths(request)
          .map(NamespacePath::parse)
          .forEach(
              path ->
                  Grants.checkPath(principal, Right.RIGHT_READ, path, /* allowAncestors= */ false));
    }
  }

  /** Returns whether a grant allows {@code request} without a parse of its paths. */
  private static boolean coversAnyPath(Principal principal, Right required, Request request) {
    for (Grant grant : principal.getGrantsList()) {
      if (Grants.includesRight(grant, required)
          && (grant.getPath().equals("/") || hasNoPath(request))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasNoPath(Request request) {
    return request.getOverlay().hasUploadLease()
        || request.hasCancelCallId()
        || (request.hasGateway() && getPaths(request.getGateway()).findAny().isEmpty());
  }

  /**
   * Throws {@code PERMISSION_DENIED} unless {@code principal} may act for the users of key pairs.
   */
  public static void checkGateway(Principal principal) {
    if (!isGateway(principal)) {
      throw new RequestException(
          ErrorCode.PERMISSION_DENIED,
          "Token '%s' may not use key pairs: it has no admin right on /, and was created without --gateway"
              .formatted(principal.getName()));
    }
  }

  public static boolean isGateway(Principal principal) {
    return principal.getGateway()
        || principal.getTokenId().equals(TokenSigner.GATEWAY.getTokenId())
        || isRootAdmin(principal);
  }

  public static boolean isRootAdmin(Principal principal) {
    return principal.getGrantsList().containsAll(TokenSigner.INITIAL_ADMIN.getGrantsList());
  }

  private static Right getRequiredRight(Request request) {
    return switch (request.getBodyCase()) {
      case LOOKUP, LIST, WATCH_PATH, CANCEL_CALL_ID -> Right.RIGHT_READ;
      case GATEWAY ->
          request.getGateway().hasUpdatePageEnds()
                  || request.getGateway().hasRecordPageEnd()
                  || request.getGateway().hasCheckPageEnd()
              ? Right.RIGHT_READ
              : Right.RIGHT_WRITE;
      case RESOLVE, MUTATION -> Right.RIGHT_WRITE;
      case ADMIN ->
          isStatusRequest(request) || request.getAdmin().hasListProtectedPath()
              ? Right.RIGHT_READ
              : Right.RIGHT_ADMIN;
      case OVERLAY ->
          switch (request.getOverlay().getBodyCase()) {
            case GET_BACKLOG,
                LIST_MODE_RULES,
                EXPLAIN,
                REFRESH_FILE,
                CHECK_MISSING_OBJECT,
                FIND_FALLBACK ->
                Right.RIGHT_READ;
            case UPLOAD_LEASE, DELETE_UNLISTED, GET_STORE_TIME -> Right.RIGHT_WRITE;
            case HISTORY ->
                isHistoryChange(request.getOverlay().getHistory())
                    ? Right.RIGHT_ADMIN
                    : Right.RIGHT_READ;
            case CHECK ->
                request.getOverlay().getCheck().getSkipsEntries()
                        && request.getOverlay().getCheck().getFindingsToRepairCount() == 0
                    ? Right.RIGHT_READ
                    : Right.RIGHT_ADMIN;
            default -> Right.RIGHT_ADMIN;
          };
      case BACKUP, BODY_NOT_SET -> Right.RIGHT_ADMIN;
    };
  }

  public static boolean isHistoryChange(HistoryRequest request) {
    return switch (request.getOperationCase()) {
      case SET_KEEP_SECONDS, CREATE_SNAPSHOT, DELETE_SNAPSHOT -> true;
      case LIST_RULES, LIST_REMOVALS, OPERATION_NOT_SET -> false;
    };
  }

  public static boolean isStatusRequest(Request request) {
    return request.getAdmin().hasGetClusterStatus() || request.getAdmin().hasGetNodeStatus();
  }

  /** Returns the paths, not yet validated, that {@code request} reads or changes. */
  public static Stream<String> getPaths(Request request) {
    return switch (request.getBodyCase()) {
      case LOOKUP -> Stream.of(request.getLookup().getPath());
      case RESOLVE -> Stream.of(getDeepestPath(request.getResolve()));
      case LIST -> Stream.of(request.getList().getPath());
      case WATCH_PATH -> Stream.of(request.getWatchPath());
      case MUTATION ->
          Stream.concat(
              getTargets(request.getMutation()).mapMulti(Rights::addWrittenPaths),
              getPaths(request.getMutation().getGuard()));
      case GATEWAY -> hasNoPath(request) ? Stream.of("/") : getPaths(request.getGateway());
      case OVERLAY ->
          Stream.of(
              switch (request.getOverlay().getBodyCase()) {
                case GET_BACKLOG -> request.getOverlay().getGetBacklog();
                case REFRESH_FILE -> request.getOverlay().getRefreshFile();
                case CHECK_MISSING_OBJECT -> request.getOverlay().getCheckMissingObject();
                case FIND_FALLBACK -> request.getOverlay().getFindFallback().getPath();
                case EXPLAIN -> request.getOverlay().getExplain();
                case CHECK -> request.getOverlay().getCheck().getPath();
                case START_IMPORT -> request.getOverlay().getStartImport();
                case CHANGE_MODE -> request.getOverlay().getChangeMode().getPath();
                case LIST_MODE_RULES -> request.getOverlay().getListModeRules();
                case GET_HIDDEN_OBJECTS -> request.getOverlay().getGetHiddenObjects();
                case DELETE_UNLISTED -> request.getOverlay().getDeleteUnlisted().getPath();
                case GET_STORE_TIME -> request.getOverlay().getGetStoreTime();
                case HISTORY -> request.getOverlay().getHistory().getPath();
                default -> "/";
              });
      case ADMIN ->
          Stream.of(
              switch (request.getAdmin().getOperationCase()) {
                case PROTECT -> request.getAdmin().getProtect().getPath();
                case UNPROTECT_PATH -> request.getAdmin().getUnprotectPath();
                case LIST_PROTECTED_PATH -> request.getAdmin().getListProtectedPath();
                default -> "/";
              });
      case BACKUP, CANCEL_CALL_ID, BODY_NOT_SET -> Stream.of("/");
    };
  }

  private static Stream<String> getPaths(GatewayRequest request) {
    return switch (request.getBodyCase()) {
      case RECORD_CHANGE -> Stream.of(request.getRecordChange().getPath());
      case CHECK_GUARD -> getPaths(request.getCheckGuard());
      case RECORD_PAGE_END -> Stream.of(getListedPath(request.getRecordPageEnd()));
      case UPDATE_PAGE_ENDS ->
          Stream.concat(
                  request.getUpdatePageEnds().getAddedList().stream(),
                  request.getUpdatePageEnds().getContinuedList().stream())
              .map(Rights::getListedPath);
      case CHECK_PAGE_END -> Stream.of(getListedPath(request.getCheckPageEnd()));
      default -> Stream.empty();
    };
  }

  /** Adds the target's path and, if the mutation creates parents, that of the highest. */
  private static void addWrittenPaths(Target target, Consumer<String> paths) {
    String path = target.getPath();
    paths.accept(path);
    int length = path.length();
    for (int i = 0; i < target.getMissingParentCount() && length > 0; i++) {
      length = path.lastIndexOf('/', length - 1);
    }
    if (length > 0 && length < path.length()) {
      paths.accept(path.substring(0, length));
    }
  }

  private static String getListedPath(PageEnd end) {
    return "/" + end.getPrefix().substring(0, end.getPrefix().lastIndexOf('/') + 1);
  }

  private static Stream<String> getPaths(MutationGuard guard) {
    return Stream.of(guard.getWrittenPath(), guard.getRemovedPath())
        .filter(path -> !path.isEmpty());
  }

  private static String getDeepestPath(ResolveRequest request) {
    return request.getPath()
        + (request.getChildName().isEmpty() ? "" : "/" + request.getChildName());
  }

  private static Stream<Target> getTargets(MutationRequest mutation) {
    return switch (mutation.getOperationCase()) {
      case CREATE_FILE -> Stream.of(mutation.getCreateFile().getTarget());
      case CREATE_DIRECTORY -> Stream.of(mutation.getCreateDirectory().getTarget());
      case RENAME -> getTargets(mutation.getRename());
      case DELETE -> Stream.of(mutation.getDelete().getTarget());
      case BATCH ->
          Stream.concat(
              mutation.getBatch().getDeletesList().stream().map(delete -> delete.getTarget()),
              mutation.getBatch().getRenamesList().stream().flatMap(Rights::getTargets));
      case UNDELETE ->
          Stream.of(mutation.getUndelete().getPath(), mutation.getUndelete().getDestination())
              .map(path -> Target.newBuilder().setPath(path).build());
      case OPERATION_NOT_SET -> Stream.empty();
    };
  }

  private static Stream<Target> getTargets(Rename rename) {
    return Stream.of(rename.getSource(), rename.getDestination());
  }
}
