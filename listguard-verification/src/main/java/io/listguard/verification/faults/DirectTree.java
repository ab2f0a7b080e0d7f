package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.listguard.verification.faults.Scenarios.getRandom;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.DirectWriteModel;
import io.listguard.verification.history.DirectWriteModel.Interval;
import io.listguard.verification.history.DirectWriteModel.Version;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A directory that starts in the store alone, and that one thread changes both directly and through
 * ListGuard. Each method blocks until it has an answer, and records its effect in the model. Names
 * are relative to the directory.
 */
final class DirectTree {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  private final DirectWriteModel model;
  private final List<String> events = new ArrayList<>();
  private final String path;
  private final FaultRun run;
  private final S3HttpClient store;
  private final GatewayCalls gateway;
  private final ObjectAttributes attributes;
  private boolean hasUnknownOutcome;

  DirectTree(
      String path,
      DirectWriteModel model,
      FaultRun run,
      S3HttpClient store,
      GatewayCalls gateway,
      ObjectAttributes attributes) {
    this.path = path;
    this.model = model;
    this.run = run;
    this.store = store;
    this.gateway = gateway;
    this.attributes = attributes;
  }

  String getPath() {
    return path;
  }

  DirectWriteModel getModel() {
    return model;
  }

  Duration getLagBound() {
    return run.getLagBound();
  }

  private String resolveName(String name) {
    return path + "/" + name;
  }

  Version generateVersion() {
    var content = new Content(getRandom().nextLong(), getRandom().nextInt(16, 2000));
    return new Version(content, attributes.generateAttributes());
  }

  /** Writes a new version of each of {@code names} directly. */
  void writeObjects(String... names) {
    Stream.of(names).forEach(name -> writeObject(name, generateVersion(), /* hidden= */ false));
  }

  /** An object is {@code hidden} if its directory is authoritative. */
  void writeObject(String name, Version version, boolean hidden) {
    Instant start = Instant.now();
    Subtree.repeatUntilAnswered("PUT " + resolveName(name), () -> sendPut(name, version));
    var interval = new Interval(start, Instant.now());
    events.add(interval + " direct PUT " + name + " " + version);
    model.addDirectWrite(resolveName(name), version, interval, hidden);
    run.getFindings().incrementCount("direct_write_count");
  }

  /** Waits out a failed attempt, which the store could otherwise apply after the next step. */
  private Result sendPut(String name, Version version) {
    try {
      byte[] bytes = version.content().toBytes();
      if (store
              .sendRequest("PUT", resolveName(name), Map.of(), version.attributes(), bytes)
              .statusCode()
          == 200) {
        return new Result.Applied();
      }
    } catch (IOException e) {
      events.add(Instant.now() + " direct PUT " + name + " -> " + e);
    }
    sleepUninterruptibly(run.getLongestRequest());
    return new Result.Unknown();
  }

  /** Waits until the store must show every write so far. */
  void awaitLag() {
    sleepUninterruptibly(run.getLagBound().plus(POLL_INTERVAL));
    model.markSettled();
  }

  /** Creates a file through the gateway. */
  void putFile(String name) {
    Version version = generateVersion();
    var put = new Call.Put(resolveName(name), version.content(), true);
    createFile(put, version, () -> gateway.putObject(put, version.attributes()));
  }

  /** Copies {@code source}, which has {@code version}, through the gateway. */
  void copyFile(String source, Version version, String destination) {
    var put = new Call.Put(resolveName(destination), version.content(), true);
    String etag = version.content().computeEtag();
    Map<String, String> headers = ObjectAttributes.selectCopyHeaders(version.attributes());
    createFile(
        put, version, () -> gateway.copyObject(resolveName(source), etag, put.path(), headers));
  }

  private void createFile(Call.Put put, Version version, Supplier<Result> attempt) {
    if (executeUntilAnswered(put, attempt, List.of())) {
      model.addFile(put.path(), version);
    }
  }

  /** Creates an authoritative directory. */
  void createDirectory(String name) {
    executeOnClient(new Call.CreateDirectory(resolveName(name)));
  }

  /** Deletes a file through the gateway or the Java client. */
  void deleteFile(String name) {
    if (getRandom().nextBoolean()) {
      deleteObject(name);
    } else {
      deletePath(name, /* recursive= */ false);
    }
  }

  /** Deletes a file through the gateway, which also removes the parents that it leaves empty. */
  void deleteObject(String name) {
    executeOnGateway(new Call.DeleteObject(resolveName(name)));
  }

  /** Deletes through the Java client. */
  void deletePath(String name, boolean recursive, ErrorCode... allowedErrors) {
    executeOnClient(new Call.Delete(resolveName(name), recursive), allowedErrors);
  }

  /** Renames to a new name through the gateway or the Java client. */
  void renamePath(String source, String destination) {
    var rename = new Call.Rename(resolveName(source), resolveName(destination), false);
    if (getRandom().nextBoolean()) {
      executeOnGateway(rename);
    } else {
      executeOnClient(rename);
    }
  }

  /** Renames a directory onto one that ListGuard may or may not find empty. */
  void replaceDirectory(String source, String destination) {
    executeOnClient(
        new Call.Rename(resolveName(source), resolveName(destination), true),
        ErrorCode.DIRECTORY_NOT_EMPTY);
  }

  private void executeOnClient(Call.Mutation call, ErrorCode... allowedErrors) {
    executeUntilAnswered(call, () -> sendToClient(call), List.of(allowedErrors));
  }

  private void executeOnGateway(Call.Mutation call) {
    events.add("through the gateway:");
    executeUntilAnswered(call, () -> gateway.executeCall(call), List.of());
  }

  private Result sendToClient(Call call) {
    return ClientCalls.executeCall(run.getInspector().getClient(), call).join();
  }

  /** After an unknown outcome any rejection is possible, because that attempt may have applied. */
  @CanIgnoreReturnValue
  private boolean executeUntilAnswered(
      Call.Mutation call, Supplier<Result> attempt, List<ErrorCode> allowedErrors) {
    Result answer = Subtree.repeatUntilAnswered(call, () -> recordAttempt(call, attempt));
    if (answer instanceof Result.Rejected rejected
        && !allowedErrors.contains(rejected.code())
        && !hasUnknownOutcome) {
      addViolation(new Violation(Violation.Kind.DIRECT_WRITE_MISPLACED, call + " got " + answer));
    }
    return answer instanceof Result.Applied;
  }

  private Result recordAttempt(Call.Mutation call, Supplier<Result> attempt) {
    Instant start = Instant.now();
    Result result = attempt.get();
    var interval = new Interval(start, Instant.now());
    events.add(interval + " " + call + " -> " + result);
    hasUnknownOutcome |= result instanceof Result.Unknown;
    if (!(call instanceof Call.Put || call instanceof Call.CreateDirectory)) {
      model.addCall(call, interval, result);
    }
    return Subtree.delayRetry(result);
  }

  /** Imports a directory, and waits until it is authoritative. */
  void importDirectory(String name) {
    String directory = resolveName(name);
    var start = OverlayRequest.newBuilder().setStartImport(directory).build();
    var getBacklog = OverlayRequest.newBuilder().setGetBacklog(directory).build();
    for (OverlayRequest request : List.of(start, getBacklog)) {
      Subtree.repeatUntilAnswered("The import of " + directory, () -> sendImportRequest(request));
    }
    events.add(Instant.now() + " imported " + name);
    model.revealObjects(directory);
  }

  /** Adopts a directory or releases it, and waits until that is in effect. */
  void changeMode(String name, boolean exclusive) {
    // With one token, no late attempt can undo the next change.
    var change =
        ModeChange.newBuilder()
            .setPath(resolveName(name))
            .setExclusive(exclusive)
            .setChangeToken(getRandom().nextLong());
    var request = OverlayRequest.newBuilder().setChangeMode(change).build();
    Result result =
        Subtree.repeatUntilAnswered(
            "The mode of " + change.getPath(), () -> sendOverlay(request, response -> true));
    events.add(Instant.now() + (exclusive ? " adopted " : " released ") + name + " -> " + result);
    if (!(result instanceof Result.Applied)) {
      addViolation(new Violation(Violation.Kind.NO_PROGRESS, change.getPath() + " got " + result));
    }
    model.recordAdoption();
    run.getFindings().incrementCount("mode_change_count");
  }

  /** Lists an adopted directory until that use has imported it. */
  void awaitFirstUseImport(String name) {
    String directory = resolveName(name);
    var explain = OverlayRequest.newBuilder().setExplain(directory).setIndexOnly(true).build();
    Subtree.repeatUntilAnswered(
        "The first use of " + directory,
        () -> {
          events.add(
              "listed "
                  + name
                  + " -> "
                  + sendToClient(new Call.ListDirectory(directory, /* recursive= */ false)));
          return sendOverlay(
              explain,
              response ->
                  response.getExplanation().getIndexState()
                      == Explanation.IndexState.AUTHORITATIVE_DIRECTORY);
        });
  }

  private Result sendImportRequest(OverlayRequest request) {
    return sendOverlay(
        request,
        response -> request.hasStartImport() || response.getBacklog().getImportCount() == 0);
  }

  /** The result is unknown until the response {@code isFinal}. */
  private Result sendOverlay(OverlayRequest request, Predicate<OverlayResponse> isFinal) {
    sleepUninterruptibly(POLL_INTERVAL);
    return ClientCalls.recoverFailure(
            run.getInspector()
                .getClient()
                .sendOverlayAsync(request, Subtree.CALL_TIMEOUT)
                .thenApply(
                    response ->
                        isFinal.test(response) ? new Result.Applied() : new Result.Unknown()))
        .join();
  }

  /** For {@code duration}, lists the tree and reads {@code names}, and allows no forbidden file. */
  void watchFiles(Duration duration, String... names) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    do {
      List<String> forbiddenNames =
          Stream.concat(listFileNames(), Stream.of(names).filter(this::isReadable))
              .filter(name -> !model.mayShowFile(resolveName(name)))
              .toList();
      if (!forbiddenNames.isEmpty()) {
        addViolation(
            new Violation(
                Violation.Kind.DIRECT_WRITE_MISPLACED,
                "A listing or read of " + path + " shows " + forbiddenNames));
        return;
      }
      sleepUninterruptibly(POLL_INTERVAL);
    } while (System.nanoTime() < deadlineNanos);
  }

  private Stream<String> listFileNames() {
    var list = new Call.ListDirectory(path, /* recursive= */ true);
    Result result =
        getRandom().nextBoolean()
            ? sendToClient(list)
            : gateway.listObjects(list, GatewayCalls.ListVersion.V2);
    return result instanceof Result.Listed listed
        ? listed.entries().stream().filter(entry -> !entry.isDirectory()).map(entry -> entry.name())
        : Stream.empty();
  }

  private boolean isReadable(String name) {
    return gateway.executeCall(new Call.Read(resolveName(name))) instanceof Result.FoundFile;
  }

  /** Also saves the tree's writes and calls. */
  void addViolation(Violation violation) {
    saveHistory();
    run.getFindings().addViolation(violation);
  }

  void saveHistory() {
    run.getFindings().saveHistory(path, events);
    events.clear();
  }
}
