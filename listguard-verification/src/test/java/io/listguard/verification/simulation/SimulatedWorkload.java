package io.listguard.verification.simulation;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.Upload;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.History;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.NamespaceEstimate;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Concurrent clients that use every operation on a few names, and record one history. */
final class SimulatedWorkload {
  private static final int MAX_CANDIDATE_CALLS = 40;

  private final Deployment deployment;
  private final Parameters parameters;
  private final History history;
  private final RandomCalls calls;
  private final RandomGenerator random;
  private final List<Worker> workers = new ArrayList<>();
  private final NamespaceEstimate estimate = new NamespaceEstimate();
  private final IdentityHashMap<Call, Result> pagedResults = new IdentityHashMap<>();
  private int nextClientId;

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

  /** Starts a sequence of calls on every client, whether or not its earlier ones have ended. */
  void startRound() {
    workers.forEach(Worker::startSequence);
  }

  void restartRandomClient() {
    workers.set(random.nextInt(workers.size()), new Worker()).process.kill();
  }

  void pauseRandomClient(Duration duration) {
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
      CompletableFuture<Void> sequence = CompletableFuture.completedFuture(null);
      for (int i = random.nextInt(parameters.maxCallsPerRound()); i >= 0; i--) {
        sequence =
            sequence
                .thenCompose(unused -> process.sleep(Parameters.drawDuration(random, 1, 10)))
                .thenCompose(unused -> runRandomCall());
      }
      tasks.add(sequence);
      // These can take many rounds, so they do not hold up the sequence.
      if (random.nextInt(3) == 0) {
        tasks.add(sleepRandomly().thenCompose(unused -> listInPages()));
      }
      if (random.nextInt(200) < parameters.mutationPercent()) {
        tasks.add(sleepRandomly().thenCompose(unused -> writeStream()));
      }
    }

    private CompletableFuture<Void> sleepRandomly() {
      return process.sleep(Parameters.drawDuration(random, 5, 100, 100, 5000, 60_000));
    }

    private CompletableFuture<Void> runRandomCall() {
      if (random.nextInt(100) < parameters.importPercent()) {
        String path = random.nextInt(3) == 0 ? "/" : calls.generatePath(random);
        return ignoreRefusal(
            api.sendOverlayAsync(
                OverlayRequest.newBuilder().setStartImport(path).build(), Duration.ofSeconds(5)));
      }
      Call call = generateCall();
      return recordCall(
          call,
          () ->
              ClientCalls.executeCall(api, call)
                  .whenComplete((result, failure) -> estimate.addResult(call, result)));
    }

    private Call generateCall() {
      if (random.nextInt(100) >= parameters.mutationPercent()) {
        return preferSuccess(() -> calls.generateQuery(random));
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
          upload ->
              random.nextInt(8) == 0
                  ? upload.abort()
                  : recordCall(
                      put, () -> upload.commit().thenApply(unused -> new Result.Applied()));
      return ignoreRefusal(
          api.createAsync(put.path(), CreateOptions.OVERWRITE)
              .thenCompose(
                  upload ->
                      upload
                          .write(ByteBuffer.wrap(put.content().toBytes()))
                          .thenCompose(unused -> sleepRandomly())
                          .thenCompose(unused -> endUpload.apply(upload))));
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
