package io.listguard.verification.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.RemovedItem;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Sends one random mutation or undelete at a time, so that the {@link HistoryModel} is exact, and
 * compares the results, listings and bytes with it.
 */
public final class HistoryWriter {
  /** The keys of "a" and "a-" have another order than their names, if "a" is a directory. */
  static final List<String> NAMES = List.of("a", "a-", "b");

  private static final int MAX_DEPTH = 4;

  /** A state of the namespace, and the times between which its mutation took effect. */
  record Version(HistoryModel model, long startNanos, long endNanos) {}

  private record Step(
      String description,
      Supplier<CompletableFuture<?>> call,
      Optional<ErrorCode> expectedRefusal) {}

  final List<Version> versions = new CopyOnWriteArrayList<>();
  private final HistoryRun run;
  private final Scheduler scheduler;
  private final ListGuardClient client;

  private final boolean usesTimes;

  /** The times of the steps, each of which lies between its mutation and the next. */
  private final Map<Integer, Instant> timesByStep = new HashMap<>();

  private int putCount;
  private volatile boolean undecided;

  /** {@code usesTimes} requires that the nodes' clocks agree. */
  public HistoryWriter(
      HistoryRun run, ListGuardClient client, HistoryModel initial, boolean usesTimes) {
    this.run = run;
    this.scheduler = run.getScheduler();
    this.client = client;

    this.usesTimes = usesTimes;
    versions.add(new Version(initial, 0, 0));
  }

  HistoryModel getModel() {
    return versions.get(versions.size() - 1).model();
  }

  /** Returns whether a call may still be applied at any time. No step or check follows it. */
  public boolean isUndecided() {
    return undecided;
  }

  public CompletableFuture<Void> runStep(int undeletePercent) {
    if (undecided) {
      return completedFuture(null);
    }
    return scheduler
        .sleep(Duration.ofMillis(2))
        .thenRun(
            () ->
                timesByStep.putIfAbsent(
                    getModel().getStep(), Instant.ofEpochMilli(scheduler.currentTimeMillis())))
        .thenCompose(unused -> scheduler.sleep(Duration.ofMillis(2)))
        .thenCompose(
            unused -> {
              HistoryModel next = getModel().beginStep();
              Optional<Step> step =
                  scheduler.getRandom().nextInt(100) < undeletePercent
                      ? planUndelete(next)
                      : planMutation(next);
              return step.map(planned -> sendStep(planned, next)).orElse(completedFuture(null));
            });
  }

  private String drawPath(Collection<String> paths) {
    return paths.isEmpty()
        ? "/a"
        : List.copyOf(paths).get(scheduler.getRandom().nextInt(paths.size()));
  }

  /** Returns a name in an existing directory. */
  private String drawTarget(HistoryModel model) {
    List<String> parents = new ArrayList<>(List.of(""));
    model.nodes.keySet().stream()
        .filter(path -> model.isDirectory(path) && path.split("/", -1).length <= MAX_DEPTH)
        .forEach(parents::add);
    return drawPath(parents) + "/" + NAMES.get(scheduler.getRandom().nextInt(NAMES.size()));
  }

  private Optional<Step> planMutation(HistoryModel model) {
    String source = drawPath(model.nodes.keySet());
    String target = drawTarget(model);
    int kind = scheduler.getRandom().nextInt(12);
    if (kind < 4 && !model.isDirectory(target)) {
      String content = "content " + ++putCount;
      model.put(target, content);
      return createStep(
          "put " + target,
          () ->
              client.putAsync(
                  run.resolvePath(target), content.getBytes(UTF_8), CreateOptions.OVERWRITE));
    }
    if (kind < 7 && !model.nodes.containsKey(target)) {
      model.put(target, null);
      return createStep(
          "mkdir " + target, () -> client.createDirectoryAsync(run.resolvePath(target)));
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
        batch.delete(run.resolvePath(target), DeleteMode.RECURSIVE);
      }
    }
    model.rename(source, target);
    return createStep(
        "replace " + target + " by " + source,
        () ->
            client.applyAsync(
                batch.rename(run.resolvePath(source), run.resolvePath(target), overwrite)));
  }

  private Optional<Step> planDelete(HistoryModel model, String path) {
    boolean recursive = model.hasChildren(path) || scheduler.getRandom().nextInt(4) == 0;
    if (recursive || !model.isDirectory(path)) {
      model.remove(path);
    } else {
      model.nodes.remove(path);
    }
    DeleteMode mode = recursive ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY;
    return createStep(
        "delete " + path + " " + mode, () -> client.deleteAsync(run.resolvePath(path), mode));
  }

  private static Optional<Step> createStep(
      String description, Supplier<CompletableFuture<?>> call) {
    return Optional.of(new Step(description, call, Optional.empty()));
  }

  private Optional<Step> planUndelete(HistoryModel model) {
    String removed =
        drawPath(model.removals.stream().flatMap(old -> old.nodes().keySet().stream()).toList());
    String parent = HistoryModel.getParent(removed);
    String path = scheduler.getRandom().nextInt(3) == 0 && !parent.equals("/") ? parent : removed;
    String destination = scheduler.getRandom().nextBoolean() ? path : drawTarget(model);
    Integer asOfStep =
        usesTimes && scheduler.getRandom().nextBoolean()
            ? scheduler.getRandom().nextInt(model.getStep())
            : null;
    try {
      return Optional.of(
          new Step(
              "undelete " + path + " to " + destination + " as of " + asOfStep,
              () ->
                  client
                      .getHistoryClient()
                      .undeleteAsync(
                          run.resolvePath(path),
                          run.resolvePath(destination),
                          asOfStep == null ? null : timesByStep.get(asOfStep)),
              model.undelete(path, destination, asOfStep)));
    } catch (HistoryModel.UnpredictableException e) {
      return Optional.empty();
    }
  }

  private CompletableFuture<Void> sendStep(Step step, HistoryModel next) {
    long startNanos = scheduler.nanoTime();
    return HistoryAnswers.findFailure(step.call().get())
        .thenCompose(
            failure -> {
              run.addTrace(next.getStep() + ": " + step.description() + " -> " + failure);
              Optional<ErrorCode> code = failure.map(ListGuardException::getCode);
              if (code.equals(Optional.of(ErrorCode.OUTCOME_UNKNOWN))) {
                return resolveOutcome(
                    step.expectedRefusal().isEmpty() ? next : getModel(), startNanos);
              }
              if (!code.equals(step.expectedRefusal())
                  && code.filter(HistoryAnswers::isTransient).isEmpty()) {
                run.addViolation(
                    "%s got %s; expected %s"
                        .formatted(step.description(), failure, step.expectedRefusal()));
              }
              return completedFuture(code.isEmpty());
            })
        .thenCompose(
            applied -> {
              if (applied) {
                versions.add(new Version(next, startNanos, scheduler.nanoTime()));
                run.incrementCount(step.description().split(" ", -1)[0]);
              }
              return scheduler.getRandom().nextInt(3) == 0
                  ? checkNamespace()
                  : completedFuture(null);
            });
  }

  /** Every mutation changes the listing, unless it replaces an empty directory by a moved one. */
  private CompletableFuture<Boolean> resolveOutcome(HistoryModel next, long startNanos) {
    return run.awaitRequestExpiry()
        .thenCompose(
            expired ->
                listUntilAnswered()
                    .thenApply(
                        listed -> {
                          boolean applied =
                              next != getModel() && listed.equals(describeListing(next));
                          if (!applied && !expired) {
                            undecided = true;
                            versions.add(new Version(next, startNanos, Long.MAX_VALUE));
                            run.incrementCount("undecided");
                          }
                          return applied;
                        }));
  }

  private CompletableFuture<List<String>> listUntilAnswered() {
    return HistoryAnswers.repeatUntilAnswered(
            run, () -> client.listAsync(run.resolvePath("/"), ListOptions.RECURSIVE.withEtags()))
        .thenApply(HistoryAnswers::describeEntries);
  }

  private static List<String> describeListing(HistoryModel model) {
    return HistoryAnswers.describeContents(model.listContents("/"));
  }

  /** Compares the whole namespace, so it also finds a retained entry that shows anywhere. */
  public CompletableFuture<Void> checkNamespace() {
    if (undecided) {
      return completedFuture(null);
    }
    HistoryModel model = getModel();
    return listUntilAnswered()
        .thenCompose(
            listed -> {
              if (!listed.equals(describeListing(model))) {
                run.addViolation("/ has " + listed + "; expected " + describeListing(model));
              }
              return Futures.runAll(
                  model.listContents("/").entrySet().stream()
                      .filter(entry -> !entry.getKey().endsWith("/"))
                      .toList(),
                  entry -> checkBytes("/" + entry.getKey(), entry.getValue()));
            });
  }

  /** The listed removals must include the retained ones, and may include those of snapshots. */
  public CompletableFuture<Void> checkRemovals() {
    if (undecided) {
      return completedFuture(null);
    }
    Multiset<String> possible = TreeMultiset.create();
    Multiset<String> required = TreeMultiset.create();
    for (HistoryModel.Removed removed : getModel().removals) {
      possible.add(run.resolvePath(removed.path()));
      required.add(run.resolvePath(removed.path()), removed.retained() ? 1 : 0);
    }
    return HistoryAnswers.repeatUntilAnswered(
            run,
            () ->
                client.getHistoryClient().listRemovalsAsync(run.resolvePath("/"), ByteString.EMPTY))
        .thenAccept(
            page -> {
              Multiset<String> listed =
                  TreeMultiset.create(
                      Lists.transform(page.getRemovalsList(), RemovedItem::getPath));
              if (!Multisets.containsOccurrences(listed, required)
                  || !Multisets.containsOccurrences(possible, listed)) {
                run.addViolation(
                    "The removals are " + listed + "; expected " + required + " up to " + possible);
              }
            });
  }

  private CompletableFuture<Void> checkBytes(String path, String expected) {
    return HistoryAnswers.readText(run, client, run.resolvePath(path))
        .thenAccept(
            text -> {
              if (text.isPresent() && !text.get().equals(expected)) {
                run.addViolation(path + " has " + text.get() + "; expected " + expected);
              }
            });
  }
}
