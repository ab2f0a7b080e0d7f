package io.listguard.verification.simulation;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.Upload;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.s3api.S3Operation;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.History;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.NamespaceEstimate;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Concurrent clients that use every operation on a few names, and record one history. */
final class SimulatedWorkload implements Workload {
  /** A blocked mutation repeats its LIST, so interference would otherwise grow exponentially. */
  private static final int MAX_PENDING_TASKS = 32;

  private static final int MAX_CANDIDATE_CALLS = 40;

  private final Deployment deployment;
  private final Parameters parameters;
  private final History history;
  private final RandomCalls calls;
  private final RandomGenerator random;
  private final List<Worker> workers = new ArrayList<>();
  private final NamespaceEstimate estimate = new NamespaceEstimate();
  private final IdentityHashMap<Call, Result> pagedResults = new IdentityHashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private int nextClientId;
  private int roundNumber;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  SimulatedWorkload(
      Deployment deployment, Parameters parameters, History history, RandomCalls calls) {
    this.deployment = deployment;
    this.parameters = parameters;
    this.history = history;
    this.calls = calls;
    random = deployment.world.getRandom();
    history
        .getOperations()
        .forEach(initial -> estimate.addResult(initial.call(), initial.result()));
    while (workers.size() < parameters.clientCount()) {
      workers.add(new Worker());
    }
  }

  /** Starts a sequence of calls on every client, even if its previous call has not returned. */
  void startRound() {
    roundNumber++;
    workers.forEach(Worker::startSequence);
  }

  void stop() {
    roundNumber++;
    stopped.complete(null);
  }

  /**
   * Sometimes changes a path just after a node has read its key, and before the node acts on it.
   */
  void interfereWith(LoggedRequest request) {
    if (roundNumber > 0
        && !stopped.isDone()
        && request.operation() == S3Operation.LIST
        && random.nextInt(100) < parameters.interferencePercent()) {
      workers.get(random.nextInt(workers.size())).startMutationOf(request.key());
    }
  }

  List<Violation> getViolations() {
    return violations;
  }

  /**
   * A stream must fail if an ancestor was removed since its start, even if the path exists again.
   */
  private void checkParentBinding(Call.Put committed, int startIndex, long commitNanos) {
    history.getOperations().stream()
        .skip(startIndex)
        .filter(
            operation ->
                operation.result() instanceof Result.Applied
                    && operation.endNanos() < commitNanos
                    && committed.path().startsWith(operation.call().path() + "/"))
        .forEach(
            operation ->
                violations.add(
                    new Violation(
                        Violation.Kind.NOT_LINEARIZABLE,
                        "The stream " + committed + " outlived " + operation)));
  }

  @Override
  public void restartRandomClient() {
    workers.set(random.nextInt(workers.size()), new Worker()).process.kill();
  }

  @Override
  public void pauseRandomClient(Duration duration) {
    workers.get(random.nextInt(workers.size())).process.pause(duration);
  }

  /** Completes when every call of the live clients has returned. */
  CompletableFuture<Void> awaitCalls() {
    return Futures.runAll(workers, worker -> Futures.runAll(worker.tasks, task -> task));
  }

  List<Operation> getOperations() {
    return history.getOperations().stream()
        .map(
            operation ->
                operation.withResult(
                    pagedResults.getOrDefault(operation.call(), operation.result())))
        .toList();
  }

  private final class Worker {
    private final int clientId = ++nextClientId;
    private final SimulatedProcess process;
    private final ListGuardClient api;
    private final Queue<Call> pendingCalls = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

    Worker() {
      Deployment.Client client =
          deployment.startClient(
              clientId,
              random.nextBoolean(),
              Duration.ofSeconds(Parameters.drawOne(random, 2, 9, 60, 150)));
      process = client.process();
      api = client.api();
    }

    void startSequence() {
      tasks.add(runCalls(random.nextInt(parameters.maxCallsPerRound()) + 1, roundNumber));
      // These can take many rounds, so they do not hold up the sequence.
      if (random.nextInt(3) == 0) {
        tasks.add(sleepRandomly().thenCompose(unused -> listInPages()));
      }
      if (random.nextInt(200) < parameters.mutationPercent()) {
        tasks.add(sleepRandomly().thenCompose(unused -> writeStream()));
      }
    }

    private CompletableFuture<Void> runCalls(int callCount, int round) {
      return callCount == 0 || round != roundNumber
          ? CompletableFuture.completedFuture(null)
          : process
              .sleep(Parameters.drawDuration(random, 1, 1, 10))
              .thenCompose(unused -> runRandomCall())
              .thenCompose(unused -> runCalls(callCount - 1, round));
    }

    void startMutationOf(String key) {
      if (tasks.stream().filter(task -> !task.isDone()).count() >= MAX_PENDING_TASKS) {
        return;
      }
      Stream.generate(() -> calls.generateMutation(random))
          .limit(MAX_CANDIDATE_CALLS)
          .filter(
              call ->
                  ("/" + key + "/").startsWith(call.path() + "/")
                      && estimate.isLikelyToSucceed(call))
          .findFirst()
          .ifPresent(
              call ->
                  tasks.add(
                      process
                          .sleep(Parameters.drawDuration(random, 10))
                          .thenCompose(unused -> runCall(call))));
    }

    private CompletableFuture<Void> sleepRandomly() {

      return process
          .sleep(Parameters.drawDuration(random, 5, 100, 100, 5000, 60_000, 300_000))
          .runAfterEitherAsync(stopped, () -> {}, process);
    }

    private CompletableFuture<Void> runRandomCall() {
      if (random.nextInt(100) < parameters.importPercent()) {
        String path = random.nextInt(3) == 0 ? "/" : calls.generatePath(random);
        return ignoreRefusal(
            api.sendOverlayAsync(
                OverlayRequest.newBuilder().setStartImport(path).build(), Duration.ofSeconds(5)));
      }
      if (parameters.modeChangePercent() > 0
          && random.nextInt(100) < parameters.modeChangePercent()) {
        String path = random.nextBoolean() ? "/" : calls.generatePath(random);
        return ignoreRefusal(random.nextInt(4) > 0 ? api.adoptAsync(path) : api.releaseAsync(path));
      }
      return runCall(generateCall());
    }

    private CompletableFuture<Void> runCall(Call call) {
      return recordCall(
          call,
          () ->
              ClientCalls.executeCall(api, call)
                  .whenComplete((result, failure) -> addResult(call, result)));
    }

    private void addResult(Call call, Result result) {
      estimate.addResult(call, result);
      if (result instanceof Result.FoundFile file
          && random.nextInt(200) < parameters.mutationPercent()) {
        pendingCalls.add(
            new Call.ConditionalPut(call.path(), calls.generateContent(random), file.etag()));
      }
    }

    private Call generateCall() {
      if (!pendingCalls.isEmpty()) {
        return pendingCalls.remove();
      }
      if (random.nextInt(100) >= parameters.mutationPercent()) {
        return preferSuccess(() -> calls.generateQuery(random));
      }
      if (random.nextInt(40) == 0) {
        String path = calls.generatePath(random);
        return new Call.Rename(path, path + "/inside", false);
      }
      return preferSuccess(
          () ->
              random.nextInt(6) == 0
                  ? calls.generateBatch(random)
                  : calls.generateMutation(random));
    }

    /** Mostly replaces a call that would be rejected by another of its type. */
    private Call preferSuccess(Supplier<Call> generator) {
      Call first = generator.get();
      return Stream.concat(Stream.of(first), Stream.generate(generator))
          .limit(random.nextInt(4) == 0 ? 0 : MAX_CANDIDATE_CALLS)
          .filter(call -> call.getClass() == first.getClass() && estimate.isLikelyToSucceed(call))
          .findFirst()
          .orElse(first);
    }

    private CompletableFuture<Void> recordCall(
        Call call, Supplier<CompletableFuture<Result>> action) {
      Consumer<Result> recordResult = history.startCall(clientId, call);
      return ClientCalls.recoverFailure(action.get()).thenAccept(recordResult);
    }

    /** The recorded call starts at the commit, so a file that is visible earlier violates G7. */
    private CompletableFuture<Void> writeStream() {
      var put = new Call.Put(calls.generatePath(random), calls.generateContent(random), true);
      Function<Upload, CompletableFuture<Void>> endUpload =
          upload -> {
            int startIndex = history.getOperations().size();
            return sleepRandomly()
                .thenCompose(
                    unused ->
                        random.nextInt(8) == 0
                            ? upload.abort()
                            : recordCall(put, () -> commitStream(put, upload, startIndex)));
          };
      return ignoreRefusal(
          api.createAsync(put.path(), CreateOptions.OVERWRITE)
              .thenCompose(
                  upload ->
                      upload
                          .write(ByteBuffer.wrap(put.content().toBytes()))
                          .thenCompose(unused -> endUpload.apply(upload))));
    }

    private CompletableFuture<Result> commitStream(Call.Put put, Upload upload, int startIndex) {
      long commitNanos = deployment.world.nanoTime();
      return upload
          .commit()
          .thenRun(() -> checkParentBinding(put, startIndex, commitNanos))
          .thenApply(unused -> new Result.Applied());
    }

    private CompletableFuture<Void> listInPages() {
      var list =
          new Call.ListDirectory(
              random.nextBoolean() ? "/" : calls.generatePath(random), random.nextInt(3) > 0);
      ListOptions options =
          (list.recursive() ? ListOptions.RECURSIVE : ListOptions.CHILDREN)
              .withPageSize(random.nextInt(1, 4));
      // The recorded call ends with its first page, by which time the snapshot must be chosen.
      Consumer<Result> recordResult = history.startCall(clientId, list);
      CompletableFuture<Listing> firstPage =
          api.listPageAsync(list.path(), options)
              .whenComplete((page, failure) -> recordResult.accept(new Result.Unknown()));
      return ClientCalls.recoverFailure(
              readPages(firstPage, list.path(), options, new ArrayList<>()))
          .thenAccept(result -> pagedResults.put(list, result));
    }

    private CompletableFuture<Result> readPages(
        CompletableFuture<Listing> nextPage,
        String path,
        ListOptions options,
        List<ListedEntry> entries) {
      return nextPage.thenCompose(
          page -> {
            Result result = ClientCalls.convertListing(page);
            if (!(result instanceof Result.Listed listed)) {
              return CompletableFuture.completedFuture(result);
            }
            entries.addAll(listed.entries());
            String token = page.getContinuationToken();
            return token == null
                ? CompletableFuture.completedFuture(new Result.Listed(entries))
                : sleepRandomly()
                    .thenCompose(
                        unused ->
                            readPages(
                                api.listPageAsync(path, options.withContinuationToken(token)),
                                path,
                                options,
                                entries));
          });
    }
  }

  private static CompletableFuture<Void> ignoreRefusal(CompletableFuture<?> call) {
    return Futures.recover(
        call.thenRun(() -> {}),
        ListGuardException.class,
        refusal -> CompletableFuture.completedFuture(null));
  }
}
