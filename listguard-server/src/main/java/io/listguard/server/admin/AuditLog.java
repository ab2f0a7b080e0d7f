package io.listguard.server.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.rpc.Rights;
import io.listguard.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * Appends one JSON line for each rename, delete, overwrite, and change of a token, protection or
 * mode that this node answers. If the writer thread falls behind, callers write their own lines, so
 * none is dropped.
 */
public final class AuditLog implements AutoCloseable {
  private static final int FILE_COUNT = 10;
  private static final int QUEUE_CAPACITY = 16_384;

  private final Path directory;
  private final FileHandler files;
  private final ExecutorService syncer =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("audit-sync").build());
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUE_CAPACITY),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("audit-log").build(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  // Guarded by this.
  private @Nullable CompletableFuture<Void> nextSync;

  /** Writes {@code audit-0.jsonl} in {@code directory}. Older lines move to higher numbers. */
  public AuditLog(Path directory, long maxTotalBytes) throws IOException {
    this.directory = directory;
    String pattern =
        Files.createDirectories(directory).toString().replace("%", "%%") + "/audit-%g.jsonl";
    files = new FileHandler(pattern, Math.max(1, maxTotalBytes / FILE_COUNT), FILE_COUNT, true);
    files.setEncoding("UTF-8");
    files.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage() + "\n";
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
        || mayHaveOverwritten(mutation.getCreateFile(), response)
        || admin.hasCreateToken()
        || admin.hasRevokeTokenId()
        || admin.hasProtect()
        || admin.hasUnprotectPath()
        || request.getOverlay().hasChangeMode()) {
      Instant time = Instant.now();
      String result = response.hasFailure() ? response.getFailure().getCode().name() : "OK";
      return CompletableFuture.runAsync(() -> writeEvents(time, principal, request, result), writer)
          .thenCompose(unused -> joinNextSync());
    }
    return CompletableFuture.completedFuture(null);
  }

  private synchronized CompletableFuture<Void> joinNextSync() {
    if (nextSync == null) {
      nextSync = CompletableFuture.runAsync(this::syncFiles, syncer);
    }
    return nextSync;
  }

  /** A rotation moves lines from file 0 to file 1, also during this call. */
  private void syncFiles() {
    synchronized (this) {
      nextSync = null;
    }

    for (String name : List.of("audit-0.jsonl", "audit-1.jsonl")) {
      try {
        DurableFiles.sync(directory.resolve(name));
      } catch (NoSuchFileException e) {
        // The file is being rotated, or there has been no rotation yet.
      } catch (IOException e) {
        files.getErrorManager().error("Cannot sync " + name, e, ErrorManager.FLUSH_FAILURE);
      }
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
    } else if (mutation.hasDelete()) {
      writeDelete(event, mutation.getDelete());
    } else {
      mutation.getBatch().getDeletesList().forEach(delete -> writeDelete(event.deepCopy(), delete));
      mutation.getBatch().getRenamesList().forEach(rename -> writeRename(event.deepCopy(), rename));
    }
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
    files.publish(new LogRecord(Level.INFO, event.toString()));
  }

  @Override
  public void close() {
    MoreExecutors.shutdownAndAwaitTermination(writer, Duration.ofSeconds(20));
    MoreExecutors.shutdownAndAwaitTermination(syncer, Duration.ofSeconds(20));
    files.close();
  }
}
