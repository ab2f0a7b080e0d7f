package io.listguard.server.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.Waiter;
import io.listguard.server.rpc.Rights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Appends one JSON line for each rename, delete, overwrite, and change of a token, protection or
 * mode that this node answers. Concurrent requests share a write and a sync.
 */
public final class AuditLog implements AutoCloseable {
  private static final int FILE_COUNT = 10;
  private static final int MAX_WRITE_CHARS = 1 << 16;

  /** The longest that the line of a delete or overwrite waits for others, on a busy node. */
  private static final Duration MAX_SYNC_DELAY = Duration.ofMillis(24);

  /** With many callers, the deletes of one round of log batches end within about this time. */
  private static final Duration ROUND_SYNC_DELAY = Duration.ofMillis(12);

  private static final int FULL_SYNC_EVENT_COUNT = 512;

  private record Event(
      Instant time, Principal principal, Request request, String result, Waiter<Boolean> waiter) {}

  private final Scheduler scheduler;
  private final Pacer pacer;
  private final FileHandler files;
  private final RotatedFileSyncer syncer;
  private final long maxWriteChars;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("audit-log").build());

  // Used only by the writer thread.
  private final StringBuilder unwrittenLines = new StringBuilder();

  // Guarded by this.
  private List<Event> pendingEvents = new ArrayList<>();

  /** Writes {@code audit-0.jsonl} in {@code directory}. Older lines move to higher numbers. */
  public AuditLog(Scheduler scheduler, Path directory, long maxTotalBytes) throws IOException {
    this.scheduler = scheduler;
    pacer = new Pacer(scheduler, MAX_SYNC_DELAY, FULL_SYNC_EVENT_COUNT);
    String pattern =
        Files.createDirectories(directory).toString().replace("%", "%%") + "/audit-%g.jsonl";
    files = new FileHandler(pattern, Math.max(1, maxTotalBytes / FILE_COUNT), FILE_COUNT, true);
    syncer = new RotatedFileSyncer(directory.resolve("audit-0.jsonl"));
    // A file is rotated only between two writes.
    maxWriteChars = Math.min(MAX_WRITE_CHARS, maxTotalBytes / FILE_COUNT / 16);
    files.setEncoding("UTF-8");
    files.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage();
          }
        });
  }

  /** Completes when the lines of {@code request}, if it has any, are synced. */
  CompletableFuture<Void> recordRequest(Principal principal, Request request, Response response) {
    MutationRequest mutation = request.getMutation();
    AdminRequest admin = request.getAdmin();
    if (mutation.hasRename()
        || mutation.hasDelete()
        || mutation.hasBatch()
        || mutation.hasUndelete()
        || mayHaveOverwritten(mutation.getCreateFile(), response)
        || admin.hasCreateToken()
        || admin.hasRevokeTokenId()
        || admin.hasLimitToken()
        || admin.hasProtect()
        || admin.hasUnprotectPath()
        || request.getOverlay().hasChangeMode()
        || Rights.isHistoryChange(request.getOverlay().getHistory())) {
      String result = response.hasFailure() ? response.getFailure().getCode().name() : "OK";
      var event =
          new Event(Instant.now(), principal, request, result, Waiter.createForCaller(scheduler));
      addEvent(event, /* paced= */ mutation.hasDelete() || mutation.hasCreateFile());
      return event.waiter().result().thenRun(() -> {});
    }
    return CompletableFuture.completedFuture(null);
  }

  /** A rename is not paced, because a job's commit waits for it. */
  private void addEvent(Event event, boolean paced) {
    boolean isFirst;
    synchronized (this) {
      isFirst = pendingEvents.isEmpty();
      pendingEvents.add(event);
    }
    pacer.recordArrival();
    if (!paced) {
      writer.execute(this::writePendingEvents);
    } else if (isFirst && scheduler.hasManyCallers()) {
      scheduler.scheduleBatchSignal(
          ROUND_SYNC_DELAY, () -> writer.execute(this::writePendingEvents));
    } else if (isFirst) {
      pacer.scheduleBatch(writer, this::writePendingEvents);
    }
  }

  private synchronized List<Event> takePendingEvents() {
    List<Event> events = pendingEvents;
    pendingEvents = new ArrayList<>();
    return events;
  }

  private void writePendingEvents() {
    List<Event> events = takePendingEvents();
    if (events.isEmpty()) {
      return;
    }
    List<Waiter<Boolean>> waiters = Lists.transform(events, Event::waiter);
    try {
      events.forEach(
          event -> writeEvents(event.time(), event.principal(), event.request(), event.result()));
      flushLines();
      runOrReport(syncer::syncFile);
      Waiter.completeAll(waiters, (result, index) -> result.complete(true));
    } catch (RuntimeException e) {
      Waiter.completeAll(waiters, (result, index) -> result.completeExceptionally(e));
    } finally {
      pacer.recordCompletions(events.size());
    }
  }

  private interface FileAction {
    void run() throws IOException;
  }

  private void runOrReport(FileAction action) {
    try {
      action.run();
    } catch (IOException e) {
      files.getErrorManager().error("Cannot sync the audit log", e, ErrorManager.FLUSH_FAILURE);
    }
  }

  private static boolean mayHaveOverwritten(CreateFile create, Response response) {
    return response.getMutation().getOverwritten()
        || (response.getFailure().getCode() == ErrorCode.OUTCOME_UNKNOWN
            && (create.getOverwrite() || create.hasExpectedEtag()));
  }

  private void writeEvents(Instant time, Principal principal, Request request, String result) {
    ObjectNode event = JsonNodeFactory.instance.objectNode().put("time", time.toString());
    describeCaller(event, principal, request);
    event.put("result", result);
    if (request.hasMutation()) {
      writeMutation(event, request.getMutation());
    } else if (request.getOverlay().hasHistory()) {
      writeHistoryChange(event, request.getOverlay().getHistory());
    } else if (request.hasOverlay()) {
      ModeChange change = request.getOverlay().getChangeMode();
      writeLine(
          event
              .put("operation", change.getExclusive() ? "adopt" : "release")
              .put("path", change.getPath()));
    } else {
      writeAdminOperation(event, request.getAdmin());
    }
  }

  /** Any token can send {@code s3_client}, so it counts only if a gateway's token did. */
  private static void describeCaller(ObjectNode event, Principal sender, Request request) {
    boolean forwarded = request.hasS3Client() && Rights.isGateway(sender);
    Principal client = forwarded ? request.getS3Client() : sender;
    Principal token = client.getTokenId().isEmpty() ? sender : client;
    event
        .put("token_id", token.getTokenId())
        .put("token_name", token.getName())
        .put("client_address", client.getClientAddress());
    if (forwarded) {
      event
          .put("gateway_token_id", sender.getTokenId())
          .put("gateway_address", sender.getClientAddress());
    }
  }

  private void writeAdminOperation(ObjectNode event, AdminRequest admin) {
    writeLine(
        switch (admin.getOperationCase()) {
          case CREATE_TOKEN ->
              event
                  .put("operation", "create-token")
                  .put("target_token_id", admin.getCreateToken().getTokenId());
          case REVOKE_TOKEN_ID ->
              event
                  .put("operation", "revoke-token")
                  .put("target_token_id", admin.getRevokeTokenId());
          case LIMIT_TOKEN ->
              event
                  .put("operation", "limit_token")
                  .put("target_token_id", admin.getLimitToken().getTokenId())
                  .put("requests_per_second", admin.getLimitToken().getRequestsPerSecond());
          case PROTECT ->
              event
                  .put("operation", "protect")
                  .put("path", admin.getProtect().getPath())
                  .put("allow_s3_deletes", admin.getProtect().getAllowS3Deletes());
          case UNPROTECT_PATH ->
              event.put("operation", "unprotect").put("path", admin.getUnprotectPath());
          default ->
              throw new IllegalArgumentException(admin.getOperationCase() + " is not audited");
        });
  }

  private void writeMutation(ObjectNode event, MutationRequest mutation) {
    event.put("request_id", Long.toHexString(mutation.getRequestId().getRandomLow()));
    if (mutation.hasRename()) {
      writeRename(event, mutation.getRename());
    } else if (mutation.hasCreateFile()) {
      writeLine(
          event
              .put("operation", "overwrite")
              .put("path", mutation.getCreateFile().getTarget().getPath()));
    } else if (mutation.hasUndelete()) {
      writeLine(
          event
              .put("operation", "undelete")
              .put("path", mutation.getUndelete().getPath())
              .put("destination", mutation.getUndelete().getDestination()));
    } else if (mutation.hasDelete()) {
      writeDelete(event, mutation.getDelete());
    } else {
      mutation.getBatch().getDeletesList().forEach(delete -> writeDelete(event.deepCopy(), delete));
      mutation.getBatch().getRenamesList().forEach(rename -> writeRename(event.deepCopy(), rename));
    }
  }

  private void writeHistoryChange(ObjectNode event, HistoryRequest change) {
    event.put("path", change.getPath());
    if (change.hasSetKeepSeconds()) {
      event.put("operation", "set-retention").put("keep_seconds", change.getSetKeepSeconds());
    } else if (change.hasCreateSnapshot()) {
      event.put("operation", "create-snapshot").put("name", change.getCreateSnapshot().getName());
    } else {
      event.put("operation", "delete-snapshot").put("name", change.getDeleteSnapshot());
    }
    writeLine(event);
  }

  private void writeRename(ObjectNode event, Rename rename) {
    writeLine(
        event
            .put("operation", "rename")
            .put("path", rename.getSource().getPath())
            .put("destination", rename.getDestination().getPath())
            .put("overwrite", rename.getOverwrite()));
  }

  private void writeDelete(ObjectNode event, Delete delete) {
    writeLine(
        event
            .put("operation", "delete")
            .put("path", delete.getTarget().getPath())
            .put("recursive", delete.getRecursive()));
  }

  private void writeLine(ObjectNode event) {
    unwrittenLines.append(event).append('\n');
    if (unwrittenLines.length() >= maxWriteChars) {
      flushLines();
    }
  }

  private void flushLines() {
    files.publish(new LogRecord(Level.INFO, unwrittenLines.toString()));
    unwrittenLines.setLength(0);
    runOrReport(syncer::followRotation);
  }

  @Override
  public void close() {
    writer.execute(this::writePendingEvents);
    MoreExecutors.shutdownAndAwaitTermination(writer, Duration.ofSeconds(20));
    files.close();
    runOrReport(syncer::close);
  }
}
