package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Sends one random mutation or undelete at a time, so that the {@link HistoryModel} is exact, and
 * compares the results, listings and bytes with it.
 */
final class HistoryWriter {
  /** The keys of "a" and "a-" have another order than their names, if "a" is a directory. */
  static final List<String> NAMES = List.of("a", "a-", "b");

  private static final int MAX_DEPTH = 4;

  /** After this time, a request id has expired on every node. */
  private static final Duration OUTCOME_DELAY = Deployment.HISTORY_RETENTION.multipliedBy(4);

  private static final Set<ErrorCode> TRANSIENT_CODES =
      Sets.immutableEnumSet(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.STORE_UNAVAILABLE,
          ErrorCode.SNAPSHOT_EXPIRED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.LEASE_EXPIRED);

  /** A state of the namespace, and the times between which its mutation took effect. */
  record Version(HistoryModel model, long startNanos, long endNanos) {}

  private record Step(
      String description,
      Supplier<CompletableFuture<?>> call,
      Optional<ErrorCode> expectedRefusal) {}

  final List<Version> versions = new ArrayList<>();
  private final HistorySimulation run;
  private final SimulatedScheduler world;
  private final ListGuardClient client;
  private final RandomGenerator random;
  private final boolean usesTimes;

  /** The times of the steps, each of which lies between its mutation and the next. */
  private final Map<Integer, Instant> timesByStep = new HashMap<>();

  private int putCount;

  /** {@code usesTimes} requires that the nodes' clocks agree. */
  HistoryWriter(
      HistorySimulation run, ListGuardClient client, HistoryModel initial, boolean usesTimes) {
    this.run = run;
    this.world = run.world;
    this.client = client;
    this.random = world.getRandom();
    this.usesTimes = usesTimes;
    versions.add(new Version(initial, 0, 0));
  }

  HistoryModel getModel() {
    return Iterables.getLast(versions).model();
  }

  static boolean isTransient(ErrorCode code) {
    return TRANSIENT_CODES.contains(code);
  }

  CompletableFuture<Void> runStep(int undeletePercent) {
    return world
        .sleep(Duration.ofMillis(2))
        .thenRun(
            () ->
                timesByStep.putIfAbsent(
                    getModel().getStep(), Instant.ofEpochMilli(world.currentTimeMillis())))
        .thenCompose(unused -> world.sleep(Duration.ofMillis(2)))
        .thenCompose(
            unused -> {
              HistoryModel next = getModel().beginStep();
              Optional<Step> step =
                  random.nextInt(100) < undeletePercent ? planUndelete(next) : planMutation(next);
              return step.map(planned -> sendStep(planned, next)).orElse(completedFuture(null));
            });
  }

  private String drawPath(Collection<String> paths) {
    return paths.isEmpty() ? "/a" : Iterables.get(paths, random.nextInt(paths.size()));
  }

  /** Returns a name in an existing directory. */
  private String drawTarget(HistoryModel model) {
    List<String> parents = new ArrayList<>(List.of(""));
    model.nodes.keySet().stream()
        .filter(path -> model.isDirectory(path) && path.split("/", -1).length <= MAX_DEPTH)
        .forEach(parents::add);
    return drawPath(parents) + "/" + NAMES.get(random.nextInt(NAMES.size()));
  }

  private Optional<Step> planMutation(HistoryModel model) {
    String source = drawPath(model.nodes.keySet());
    String target = drawTarget(model);
    int kind = random.nextInt(12);
    if (kind < 4 && !model.isDirectory(target)) {
      String content = "content " + ++putCount;
      model.put(target, content);
      return createStep(
          "put " + target,
          () -> client.putAsync(target, content.getBytes(UTF_8), CreateOptions.OVERWRITE));
    }
    if (kind < 7 && !model.nodes.containsKey(target)) {
      model.put(target, null);
      return createStep("mkdir " + target, () -> client.createDirectoryAsync(target));
    }
    if (!model.nodes.containsKey(source)) {
      return Optional.empty();
    }
    if (kind < 9) {
      return planDelete(model, source);
    }
    if (HistoryModel.isAtOrUnder(target, source) || HistoryModel.isAtOrUnder(source, target)) {
      return Optional.empty();
    }
    var batch = new Batch();
    boolean overwrite = !model.isDirectory(source) && !model.isDirectory(target);
    if (model.nodes.containsKey(target)) {
      model.remove(target);
      if (!overwrite) {
        batch.delete(target, DeleteMode.RECURSIVE);
      }
    }
    model.rename(source, target);
    return createStep(
        "replace " + target + " by " + source,
        () -> client.applyAsync(batch.rename(source, target, overwrite)));
  }

  private Optional<Step> planDelete(HistoryModel model, String path) {
    boolean recursive = model.hasChildren(path) || random.nextInt(4) == 0;
    if (recursive || !model.isDirectory(path)) {
      model.remove(path);
    } else {
      model.nodes.remove(path);
    }
    DeleteMode mode = recursive ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY;
    return createStep("delete " + path + " " + mode, () -> client.deleteAsync(path, mode));
  }

  private static Optional<Step> createStep(
      String description, Supplier<CompletableFuture<?>> call) {
    return Optional.of(new Step(description, call, Optional.empty()));
  }

  private Optional<Step> planUndelete(HistoryModel model) {
    String removed =
        drawPath(model.removals.stream().flatMap(old -> old.nodes().keySet().stream()).toList());
    String parent = HistoryModel.getParent(removed);
    String path = random.nextInt(3) == 0 && !parent.equals("/") ? parent : removed;
    String destination = random.nextBoolean() ? path : drawTarget(model);
    Integer asOfStep = usesTimes && random.nextBoolean() ? random.nextInt(model.getStep()) : null;
    try {
      return Optional.of(
          new Step(
              "undelete " + path + " to " + destination + " as of " + asOfStep,
              () ->
                  client
                      .getHistoryClient()
                      .undeleteAsync(
                          path, destination, asOfStep == null ? null : timesByStep.get(asOfStep)),
              model.undelete(path, destination, asOfStep)));
    } catch (HistoryModel.UnpredictableException e) {
      return Optional.empty();
    }
  }

  private CompletableFuture<Void> sendStep(Step step, HistoryModel next) {
    long startNanos = world.nanoTime();
    return HistorySimulation.findFailure(step.call().get())
        .thenCompose(
            failure -> {
              run.addTrace(next.getStep() + ": " + step.description() + " -> " + failure);
              Optional<ErrorCode> code = failure.map(ListGuardException::getCode);
              if (code.equals(Optional.of(ErrorCode.OUTCOME_UNKNOWN))) {
                return resolveOutcome(step.expectedRefusal().isEmpty() ? next : getModel());
              }
              if (!code.equals(step.expectedRefusal())
                  && code.filter(HistoryWriter::isTransient).isEmpty()) {
                run.addViolation(
                    "%s got %s; expected %s"
                        .formatted(step.description(), failure, step.expectedRefusal()));
              }
              return completedFuture(code.isEmpty());
            })
        .thenCompose(
            applied -> {
              if (applied) {
                versions.add(new Version(next, startNanos, world.nanoTime()));
                run.count("history." + step.description().split(" ", -1)[0]);
              }
              return random.nextInt(3) == 0 ? checkNamespace() : completedFuture(null);
            });
  }

  /** Every mutation changes the listing, unless it replaces an empty directory by a moved one. */
  private CompletableFuture<Boolean> resolveOutcome(HistoryModel next) {
    return world
        .sleep(OUTCOME_DELAY)
        .thenCompose(unused -> listUntilAnswered())
        .thenApply(listed -> next != getModel() && listed.equals(describeListing(next)));
  }

  private CompletableFuture<List<String>> listUntilAnswered() {
    return Futures.recover(
        client
            .listAsync("/", ListOptions.RECURSIVE.withEtags())
            .thenApply(HistorySimulation::describeEntries),
        ListGuardException.class,
        failure -> world.sleep(Duration.ofSeconds(1)).thenCompose(unused -> listUntilAnswered()));
  }

  private static List<String> describeListing(HistoryModel model) {
    return HistorySimulation.describeContents(model.listContents("/"));
  }

  /** Compares the whole namespace, so it also finds a retained entry that shows anywhere. */
  CompletableFuture<Void> checkNamespace() {
    HistoryModel model = getModel();
    return listUntilAnswered()
        .thenCompose(
            listed -> {
              if (!listed.equals(describeListing(model))) {
                run.addViolation("/ has " + listed + "; expected " + describeListing(model));
              }
              return Futures.runAll(
                  model.nodes.keySet().stream().filter(path -> !model.isDirectory(path)).toList(),
                  path -> checkBytes(path, model.nodes.get(path).content()));
            });
  }

  private CompletableFuture<Void> checkBytes(String path, String expected) {
    return run.readText(client, path)
        .thenAccept(
            text -> {
              if (text.isPresent() && !text.get().equals(expected)) {
                run.addViolation(path + " has " + text.get() + "; expected " + expected);
              }
            });
  }
}
