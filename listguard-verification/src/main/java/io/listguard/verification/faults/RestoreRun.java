package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.listguard.verification.faults.Scenarios.getRandom;
import static io.listguard.verification.faults.Scenarios.sleepUpTo;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.RestoreChecker;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The end of a fault run: a backup under load and a round of faults, SIGKILL of every index node
 * with copies and deletes pending, and a restore into a new cluster on the same bucket.
 */
final class RestoreRun {
  private static final int WORKER_COUNT = 16;
  private static final int READER_COUNT = 8;
  private static final int CALLS_PER_SUBTREE = 6;

  /** The load's time before the backup, and on average after it. It spans two copies of a file. */
  private static final int LOAD_LAG_BOUNDS = 10;

  /** Equal file names make the copies of swapped directories block each other. */
  private static final List<String> STORE_NAMES =
      List.of("x/", "x/0", "x/1", "x/2", "y/", "y/0", "y/1", "y/2");

  private final Queue<Subtree> subtrees = new ConcurrentLinkedQueue<>();
  private final FaultRun run;
  private final Findings findings;
  private final LocalCluster cluster;
  private final ClusterBuilder successorBuilder;
  private final Workload workload;
  private final Path backupFile;

  RestoreRun(FaultRun run, LocalCluster cluster, ClusterBuilder successorBuilder) {
    this.run = run;
    this.cluster = cluster;
    this.successorBuilder = successorBuilder;
    findings = run.getFindings();
    workload = run.createWorkload();
    backupFile = cluster.getDirectory().resolve("index.backup");
  }

  /** {@code finalCheck} gets the environment of the restored cluster, once that has converged. */
  void checkRestore(FaultRun.FaultSource faults, Consumer<Map<String, String>> finalCheck)
      throws IOException {
    findings.logEvent("starting the load for a backup");
    try (LocalCluster successor = createSuccessor()) {
      // The new cluster refuses clients and changes nothing while the bucket has another owner.
      Future<?> successorStart =
          workload
              .getThreads()
              .submit(
                  () -> {
                    successor.start();
                    return null;
                  });
      // Only the run's directory changes, and a short listing leaves more work pending at the kill.
      Map<String, String> expectedEtags = run.getInspector().listVisibleEtags("/");
      RestoreChecker checker = backUpUnderLoad(faults);
      String changedDirectory = workload.getDirectory().getPath();
      expectedEtags.keySet().removeIf(path -> path.matches(changedDirectory + "/.+"));
      expectedEtags.putAll(run.getInspector().listVisibleEtags(changedDirectory));
      ProcessFaults.killProcesses(cluster.getProcesses(ProcessRole.INDEX));
      ProcessFaults.killProcesses(cluster.getProcesses(ProcessRole.GATEWAY));
      findings.logEvent("killed the cluster; restoring into " + successor.getDirectory());
      for (Subtree subtree : subtrees) {
        findings.checkSubtree(subtree);
        subtree.history().getOperations().forEach(checker::addOperation);
      }
      Futures.getChecked(successorStart, IOException.class);
      try (var inspector = new ClusterInspector(successor.getEnvironment())) {
        Set<String> hiddenEtags = restoreBackup(inspector);
        Map<String, String> restoredEtags = inspector.listVisibleEtags("/");
        checker
            .checkEntries(expectedEtags, restoredEtags, hiddenEtags)
            .ifPresent(this::addViolation);
        inspector.awaitPendingWork("/", run.getConvergenceTimeout());
        readFiles(inspector, restoredEtags);
      }
      finalCheck.accept(successor.getEnvironment());
    }
  }

  /** The new cluster has another size, and reaches the store without the proxies. */
  private LocalCluster createSuccessor() throws IOException {
    Settings node = cluster.getProcesses(ProcessRole.INDEX).get(0).getSettings();
    node.getTexts(S3Config.SETTINGS).forEach(successorBuilder::set);
    Settings store = cluster.getProcesses(ProcessRole.STORE).get(0).getSettings();
    return successorBuilder
        .set(
            S3Config.ENDPOINT.key(), "http://" + ProcessRole.STORE.getListenAddresses(store).get(0))
        .setIndexNodeCount(1)
        .setGatewayCount(1)
        .create();
  }

  private RestoreChecker backUpUnderLoad(FaultRun.FaultSource faults) throws IOException {
    Duration loadDuration = run.getLagBound().multipliedBy(LOAD_LAG_BOUNDS);
    for (int i = 0; i < WORKER_COUNT; i++) {
      workload.startLoop(this::changeNewSubtree, Duration.ZERO);
    }
    CompletableFuture<Void> round =
        CompletableFuture.runAsync(
            () -> {
              sleepUpTo(loadDuration);
              run.runRound(faults);
            },
            workload.getThreads());
    try {
      sleepUninterruptibly(loadDuration);
      var checker = new RestoreChecker(System.nanoTime());
      long entryCount = BackupWriter.writeBackup(connectTo(run.getInspector()), backupFile);
      findings.addCount("backup_entry_count", entryCount);
      findings.logEvent("wrote " + backupFile);
      sleepUninterruptibly(loadDuration.dividedBy(2));
      sleepUpTo(loadDuration);
      return checker;
    } finally {
      round.join();
      workload.stopWorkers();
    }
  }

  private InspectorBackupConnection connectTo(ClusterInspector inspector) {
    return new InspectorBackupConnection(inspector, workload.getThreads(), findings::logEvent);
  }

  /** Makes a few calls and leaves the subtree, so that the backup finds some at every stage. */
  private void changeNewSubtree() {
    Subtree subtree = workload.getDirectory().createStoreOnlySubtree(STORE_NAMES);
    subtrees.add(subtree);
    var calls = new RandomCalls(subtree.path());
    for (int i = 0; i < CALLS_PER_SUBTREE && !workload.isStopRequested(); i++) {
      subtree.executeUntilAnswered(
          getRandom().nextBoolean()
              ? generateDirectoryMove(subtree.path())
              : calls.generateMutation(getRandom()));
      sleepUpTo(run.getLagBound().dividedBy(2));
    }
    subtree.readBack(/* maxFileCount= */ 0);
  }

  /** Returns a rename or a swap of two of three names. */
  private static Call generateDirectoryMove(String parent) {
    List<String> paths = new ArrayList<>(Stream.of("/x", "/y", "/z").map(parent::concat).toList());
    Collections.shuffle(paths);
    String temporary = parent + "/swapped";
    return getRandom().nextBoolean()
        ? new Call.Rename(paths.get(0), paths.get(1), false)
        : new Call.AtomicBatch(
            List.of(
                new Call.Rename(paths.get(0), temporary, false),
                new Call.Rename(paths.get(1), paths.get(0), false),
                new Call.Rename(temporary, paths.get(1), false)));
  }

  /** Returns the ETags of the objects that the restore reports as hidden. */
  private Set<String> restoreBackup(ClusterInspector inspector) throws IOException {
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    Restore.restoreBackup(connectTo(inspector), backupFile, differences::add);
    findings.saveHistory("/restore", List.copyOf(differences));
    Set<String> hiddenPaths = new HashSet<>();
    for (Difference difference : differences) {
      findings.incrementCount("restore_" + ValueType.formatConstant(difference.kind()) + "_count");
      if (difference.kind() == Difference.Kind.HIDDEN) {
        hiddenPaths.add("/" + difference.objectKey());
      }
    }
    return Set.copyOf(
        Maps.filterKeys(inspector.listStoredEtags("/"), hiddenPaths::contains).values());
  }

  private void readFiles(ClusterInspector inspector, Map<String, String> etags) {
    findings.logEvent("reading every restored file");
    Queue<String> paths =
        new ConcurrentLinkedQueue<>(etags.keySet().stream().filter(p -> !p.endsWith("/")).toList());
    findings.addCount("restored_file_count", paths.size());
    workload.runThreads(
        READER_COUNT,
        () -> {
          for (String path = paths.poll(); path != null; path = paths.poll()) {
            Result result =
                ClientCalls.executeCall(inspector.getClient(), new Call.Read(path)).join();
            if (!(result instanceof Result.FoundFile file && file.etag().equals(etags.get(path)))) {
              addViolation(
                  new Violation(
                      Violation.Kind.RESTORE_DIFFERS,
                      "A read of %s got %s, expected the ETag %s"
                          .formatted(path, result, etags.get(path))));
              paths.clear();
            }
          }
        });
  }

  /** Also saves the history of each subtree that {@code violation} names. */
  private void addViolation(Violation violation) {
    for (Subtree subtree : subtrees) {
      if (violation.message().contains(subtree.path() + "/")) {
        findings.saveHistory(subtree.path(), subtree.history().getOperations());
      }
    }
    findings.addViolation(violation);
  }
}
