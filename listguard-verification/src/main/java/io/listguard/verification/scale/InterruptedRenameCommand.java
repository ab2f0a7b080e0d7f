package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.ClientBuilder;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.common.Futures;
import io.listguard.common.ValueType;
import io.listguard.launcher.ClusterProcess;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify interrupted-rename}. */
@Command(
    name = "interrupted-rename",
    description = "Kill the client, the coordinator and the reconciler of a large rename.")
public final class InterruptedRenameCommand extends ScenarioCommand {
  private static final Duration READ_DURATION = Duration.ofMillis(300);
  private static final int FILE_CALL_CONCURRENCY = 256;

  private enum Victim {
    CLIENT,
    COORDINATOR
  }

  private enum Source {
    INDEXED,
    STORE_ONLY
  }

  @Option(names = "--files", description = "Files in a directory (200, full: 100000).")
  private @Nullable Integer fileCountOption;

  @Option(names = "--readers", description = "Reading clients (20, full: 2000).")
  private @Nullable Integer readerCount;

  @Option(names = "--read-rate", description = "Reads a second (100, full: 2000).")
  private @Nullable Integer readRate;

  @Override
  void runScenario(ScenarioContext context) throws IOException, InterruptedException {
    new Run(context).runPhases();
  }

  private final class Run {
    private final ScenarioContext context;
    private final ClientPool readers;
    private final ClusterProcess coordinator;
    private final int fileCount = selectValue(fileCountOption, 200, 100_000);

    /** A rename imports its directory, so each store-only rename needs a new one. */
    private final Deque<String> storeOnlyParents = new ArrayDeque<>();

    private final List<RenamedDirectory> completedRenames = new ArrayList<>();

    Run(ScenarioContext context) {
      this.context = context;
      readers = context.createClients(selectValue(readerCount, 20, 2000));
      coordinator = context.getIndexNode(0);
    }

    void runPhases() throws IOException, InterruptedException {
      RenamedDirectory indexed = createDirectories();
      List<RenamedDirectory> directories;
      try (var debugger = new Debugger(coordinator)) {
        directories =
            List.of(
                interruptCommits(debugger, Source.STORE_ONLY, takeStoreOnlyDirectory()),
                interruptCommits(debugger, Source.INDEXED, indexed));
      }
      interruptReconcilers(directories);
    }

    private RenamedDirectory createDirectories() throws ListGuardException {
      int storeOnlyCount = Victim.values().length * Debugger.CommitStep.values().length + 1;
      context.logProgress(
          "writing " + (storeOnlyCount + 1) + " directories of " + fileCount + " files");
      for (int i = 0; i < storeOnlyCount; i++) {
        String parent = "/renames/store-only-" + i;
        context.putObjects(
            fileCount,
            fileIndex -> RenamedDirectory.getInitialFilePath(parent, fileIndex),
            RenamedDirectory::getContent);
        storeOnlyParents.add(parent);
      }
      context.waitForLag();
      var indexed = new RenamedDirectory(context, readers, "/renames/indexed", 0, fileCount);
      context.getClient().createDirectories(indexed.getSource());
      context.runCalls(
          fileCount,
          FILE_CALL_CONCURRENCY,
          fileIndex ->
              readers.createFile(
                  RenamedDirectory.getFilePath(indexed.getSource(), fileIndex),
                  RenamedDirectory.getContent(fileIndex)));
      return indexed;
    }

    private RenamedDirectory takeStoreOnlyDirectory() {
      return new RenamedDirectory(context, readers, storeOnlyParents.remove(), 0, fileCount);
    }

    /** Returns a directory of the same kind whose rename has not been applied. */
    private RenamedDirectory interruptCommits(
        Debugger debugger, Source source, RenamedDirectory first)
        throws IOException, InterruptedException {
      RenamedDirectory directory = first;
      for (Victim victim : Victim.values()) {
        for (Debugger.CommitStep step : Debugger.CommitStep.values()) {
          interruptCommit(debugger, directory, victim, step);
          String outcome = directory.isRenamed() ? "applied" : "not_applied";
          context.logProgress("%s, %s killed at %s: %s".formatted(source, victim, step, outcome));
          context.incrementCount(ValueType.formatConstant(victim) + "_kill_" + outcome + "_count");
          if (directory.isRenamed()) {
            if (source == Source.INDEXED) {
              directory = directory.createSuccessor();
            } else {
              completedRenames.add(directory);
              directory = takeStoreOnlyDirectory();
            }
          }
        }
      }
      return directory;
    }

    private void interruptCommit(
        Debugger debugger, RenamedDirectory directory, Victim victim, Debugger.CommitStep step)
        throws IOException, InterruptedException {
      String endpoint = coordinator.getSettings().get(NodeSettings.CLIENT_ADDRESS).toString();
      OpenLoop reads;
      // Closing the client drops its connection and ends its retries, as a crash does.
      try (ListGuardClient client =
          context.createClientBuilder().fixedEndpoints(endpoint).build()) {
        prepareCoordinator(client, directory.getParent());
        reads = startReads(List.of(directory));
        directory.checkEachRead();
        debugger.suspendAt(
            step,
            () -> Futures.addCallback(directory.startRename(client), unused -> {}, failure -> {}));
        sleepUninterruptibly(READ_DURATION);
        if (victim == Victim.COORDINATOR) {
          coordinator.kill();
        }
      }
      if (victim == Victim.CLIENT) {
        debugger.resumeNode();
        finishAbandonedRename(directory);
      }
      directory.checkEachRead();
      sleepUninterruptibly(READ_DURATION);
      if (victim == Victim.COORDINATOR) {
        debugger.restartNode();
        directory.checkEachRead();
      }
      reads.stop();
    }

    /**
     * The coordinator may give up on a rename that has no client. Another client then repeats it.
     */
    private void finishAbandonedRename(RenamedDirectory directory) throws IOException {
      var stopwatch = Stopwatch.createStarted();
      context.waitUntil(
          "the coordinator has finished the rename",
          () ->
              directory.isRenamed()
                  || stopwatch.elapsed().compareTo(ClientBuilder.DEFAULT_TIMEOUT) > 0);
      if (!directory.isRenamed()) {
        context.incrementCount("repeated_rename_count");
        readers.find(client -> directory.startRename(client).thenApply(unused -> true)).join();
      }
    }

    /** Loads the coordinator's classes and indexes the parent, so the rename is one transaction. */
    private void prepareCoordinator(ListGuardClient client, String parent)
        throws ListGuardException {
      client.createDirectory(parent + "/scratch-0");
      client.rename(parent + "/scratch-0", parent + "/scratch-1");
      client.delete(parent + "/scratch-1", DeleteMode.EMPTY_DIRECTORY);
    }

    /** Kills a node at each stage of the move in the bucket. The last one stays down. */
    private void interruptReconcilers(List<RenamedDirectory> directories) throws IOException {
      OpenLoop reads = startReads(directories);
      Futures.mapAll(directories, directory -> directory.startRename(context.getClient())).join();
      completedRenames.addAll(directories);
      var stopwatch = Stopwatch.createStarted();
      RenamedDirectory observed = directories.get(0);
      String oldKey = RenamedDirectory.getFilePath(observed.getSource(), 0).substring(1);
      String newKey = RenamedDirectory.getFilePath(observed.getDestination(), 0).substring(1);

      context.restartNode(killReconciler("the renames are acknowledged", () -> true));
      context.restartNode(killReconciler("a file is copied", () -> context.hasObjects(newKey)));
      context.restartNode(
          killReconciler(
              "a file is read from its copy",
              () ->
                  context.getInspector().explainPath("/" + newKey).getObjectKey().equals(newKey)));
      killReconciler("an old object is deleted", () -> !context.hasObjects(oldKey));
      context.waitForEmptyBacklog("/renames");
      context.putFigure("convergence_seconds", stopwatch.elapsed().toSeconds());
      context.putFigure("reads_per_second", reads.stop().callsPerSecond());

      context.logProgress("checking the bucket and reading every file");
      for (RenamedDirectory directory : completedRenames) {
        directory.checkEachRead();
        context.checkBucket(directory.getParent());
        context.runCalls(fileCount, FILE_CALL_CONCURRENCY, directory::checkFile);
      }
    }

    @CanIgnoreReturnValue
    private ClusterProcess killReconciler(String stage, ScenarioContext.Condition condition)
        throws IOException {
      context.waitUntil(stage, condition);
      return context.killBusiestReconciler();
    }

    private OpenLoop startReads(List<RenamedDirectory> directories) {
      return new OpenLoop(
          context,
          selectValue(readRate, 100, 2000),
          readers.getClientCount(),
          number ->
              directories.get(number % directories.size()).checkRead(number / directories.size()));
    }
  }
}
