package io.listguard.verification.scale;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.GroupStatus;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.ResourceUsage;
import io.listguard.s3api.S3Operation;
import io.listguard.server.NodeSettings;
import io.listguard.server.backup.BackupConnection;
import io.listguard.server.backup.BackupSchedule;
import io.listguard.server.backup.BucketBackups;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.verification.faults.ClusterInspector;
import io.listguard.verification.faults.InspectorBackupConnection;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code listguard bench whole-bucket}. docs/internals/benchmarks.md has a run on many machines.
 */
@Command(
    name = "whole-bucket",
    description =
        "Index a generated bucket, and measure its import, size, backups, node failures and restore.")
public final class WholeBucketCommand extends ScenarioCommand {
  private static final Duration IMPORT_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration NODE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_REPORT = 10;

  /** In the order in which they run. */
  enum Step {
    IMPORT,
    BACKUP,
    RESTART,
    REBUILD,
    RESTORE
  }

  private interface Action {
    void run() throws IOException;
  }

  @Option(names = "--entries", description = "Generated files (2 million, full: 100 million).")
  private @Nullable Long fileCount;

  @Option(
      names = "--steps",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES} (all). Each needs the earlier ones to have run.")
  private List<Step> steps = new ArrayList<>();

  @Option(names = "--sampled-tables", description = "Tables whose listings each check compares.")
  private int sampledTableCount = 10;

  @Option(names = "--node", description = "The index node that restarts, counted from 1.")
  private int nodeNumber = 1;

  @Mixin private LoadGenerator generator = new LoadGenerator();

  private GeneratedBucket getBucket() {
    return GeneratedBucket.ofSize(selectValue(fileCount, 2_000_000L, 100_000_000L));
  }

  private boolean runsStep(Step step) {
    return steps.isEmpty() || steps.contains(step);
  }

  @Override
  LoadGenerator getGenerator() {
    return generator;
  }

  @Override
  boolean startsAtBarrier() {
    return false;
  }

  @Override
  Optional<String> findUsageError() {
    if (fileCount != null && (fileCount < 2 || fileCount > GeneratedObjects.MAX_OBJECT_COUNT)) {
      return Optional.of("--entries must be from 2 to " + GeneratedObjects.MAX_OBJECT_COUNT);
    }
    if (generator.count > 1) {
      return Optional.of("This benchmark has one generator");
    }
    if (generator.existingCluster) {
      return steps.isEmpty() || (runsStep(Step.RESTORE) && steps.size() > 1)
          ? Optional.of("--existing-cluster needs --steps, and a run of its own for restore")
          : Optional.empty();
    }
    return runsStep(Step.IMPORT) && (runsStep(Step.BACKUP) || !runsStep(Step.RESTORE))
        ? Optional.empty()
        : Optional.of("On a new cluster, --steps needs import, and restore needs backup");
  }

  @Override
  Duration getDefaultTimeout() {
    return Duration.ofHours(2);
  }

  @Override
  Map<String, String> getClusterSettings() {
    return ImmutableMap.<String, String>builder()
        .putAll(getBucket().getSimulatorSettings())
        .put(BackupSchedule.ENABLED.key(), "false")
        .buildOrThrow();
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    GeneratedBucket bucket = getBucket();
    bucket.checkStore(context);
    context.putFigure("entry_count", bucket.countEntries());
    ExecutorService threads = Executors.newCachedThreadPool();
    context.registerResource(threads::shutdownNow);
    var connection =
        new InspectorBackupConnection(context.getInspector(), threads, context::logProgress);
    if (runsStep(Step.IMPORT)) {
      measureStep(context, "import", () -> importBucket(context));
      bucket.checkSample(context, sampledTableCount, /* changed= */ false);
      measureResources(context, "imported");
    }
    if (runsStep(Step.BACKUP)) {
      measureBackup(context, connection, "first_backup", /* changed= */ false);
      bucket.changeTables(context);
      measureBackup(context, connection, "later_backup", /* changed= */ true);
      measureResources(context, "backed_up");
    }
    if (runsStep(Step.RESTART)) {
      measureNodeReturn(context, "restart", /* emptied= */ false);
    }
    if (runsStep(Step.REBUILD)) {
      measureNodeReturn(context, "rebuild", /* emptied= */ true);
      checkReplicas(context);
    }
    if (runsStep(Step.RESTORE)) {
      replaceCluster(context, connection);
    }
  }

  /** Reports the time, the rate, and the CPU time and store requests for each entry. */
  private void measureStep(ScenarioContext context, String name, Action action) throws IOException {
    context.logProgress("starting " + name);
    Map<String, Double> initialCpuSeconds = context.getCpuSeconds();
    long initialListCount = countListRequests(context);
    var stopwatch = Stopwatch.createStarted();
    action.run();
    double seconds = stopwatch.elapsed().toMillis() / 1e3;
    double entryCount = (double) getBucket().countEntries();
    context.putFigure(name + "_seconds", seconds);
    context.putFigure(name + "_entries_per_second", Math.round(entryCount / seconds));
    context
        .getCpuSeconds()
        .forEach(
            (role, cpuSeconds) ->
                context.putFigure(
                    name + "_" + role + "_cpu_us_per_entry",
                    (cpuSeconds - initialCpuSeconds.getOrDefault(role, 0.0)) * 1e6 / entryCount));
    if (!generator.existingCluster) {
      context.putFigure(name + "_list_count", countListRequests(context) - initialListCount);
    }
    context.logProgress(name + " took " + seconds + " s");
  }

  private long countListRequests(ScenarioContext context) {
    return generator.existingCluster ? 0 : context.countStoreRequests(S3Operation.LIST);
  }

  /** Its time includes the lag bound for which every import waits. */
  private static void importBucket(ScenarioContext context) throws IOException {
    ClusterInspector inspector = context.getInspector();
    inspector.sendOverlay(OverlayRequest.newBuilder().setStartImport(GeneratedBucket.ROOT));
    var pollCount = new AtomicInteger();
    context.waitUntil(
        "the import has ended",
        IMPORT_POLL_INTERVAL,
        () -> {
          boolean reported = pollCount.incrementAndGet() % POLLS_PER_REPORT == 0;
          Backlog backlog =
              inspector
                  .sendOverlay(
                      OverlayRequest.newBuilder()
                          .setGetBacklog(GeneratedBucket.ROOT)
                          .setNeedsImportCount(reported))
                  .getBacklog();
          if (reported) {
            context.logProgress(
                "%d imports are pending, with a share of %.3f"
                    .formatted(backlog.getImportCount(), backlog.getRemainingImportShare()));
          }
          return backlog.getImportCount() == 0 && !backlog.getTruncated();
        });
  }

  /** The newest rows are only in the Raft log, so the two figures bound an entry's size. */
  private void measureResources(ScenarioContext context, String name) throws IOException {
    ClusterStatus status = context.getInspector().getStatus();
    long replicaCount = streamReplicas(status).filter(group -> group.getGroupId() == 1).count();
    double copyCount = (double) (replicaCount * getBucket().countEntries());
    long diskBytes = context.readIndexResources(ResourceUsage::getDiskBytes).getSum();
    long logBytes = context.readIndexResources(ResourceUsage::getLogBytes).getSum();
    context.putFigure(name + "_table_bytes_per_entry", (double) (diskBytes - logBytes) / copyCount);
    context.putFigure(name + "_disk_bytes_per_entry", (double) diskBytes / copyCount);
    context.putFigure(
        name + "_max_node_disk_bytes",
        context.readIndexResources(ResourceUsage::getDiskBytes).getMax());
    context.putFigure(name + "_peak_resident_gib", context.readPeakResidentGib());
  }

  private void measureBackup(
      ScenarioContext context, BackupConnection connection, String name, boolean changed)
      throws IOException {
    var backups = new BucketBackups(connection);
    if (!changed && !backups.listBackups().isEmpty()) {
      throw new IOException(
          "The bucket has a backup already, whose segments the first would share");
    }
    long initialBytes = sumBackupBytes(context);
    String backupName = BucketBackups.formatName(Instant.now());
    measureStep(
        context,
        name,
        () ->
            ViolationException.checkAnswer(
                "The entry count of " + backupName,
                getBucket().countEntries(),
                backups.writeBackup(backupName)));
    context.waitUntil(
        "the store lists " + backupName,
        () -> backups.listBackups().stream().anyMatch(backup -> backup.name().equals(backupName)));
    context.putFigure(name + "_bytes", sumBackupBytes(context) - initialBytes);
  }

  private static long sumBackupBytes(ScenarioContext context) {
    return context.getInspector().listObjects(NamespacePath.RESERVED_NAME + "/backups/").stream()
        .mapToLong(ObjectSummary::size)
        .sum();
  }

  /** On an existing cluster the operator restarts the node, and the times start at its failure. */
  private void measureNodeReturn(ScenarioContext context, String name, boolean emptied)
      throws IOException {
    ClusterInspector inspector = context.getInspector();
    NodeStatus before = inspector.getStatus().getNodes(nodeNumber - 1);
    ClusterProcess node = generator.existingCluster ? null : context.getIndexNode(nodeNumber - 1);
    if (node == null) {
      context.waitUntil(
          "you kill the node at %s, and start it again%s"
              .formatted(before.getClientAddress(), emptied ? " with an empty disk" : ""),
          NODE_POLL_INTERVAL,
          () -> !inspector.getStatus().getNodes(nodeNumber - 1).getError().isEmpty());
    }
    var stopwatch = Stopwatch.createStarted();
    if (node != null) {
      node.kill();
      if (emptied) {
        emptyDisk(node);
      }
      node.start();
    }
    context.waitUntil(
        "the node serves",
        NODE_POLL_INTERVAL,
        () -> inspector.getStatus().getNodes(nodeNumber - 1).getGroupsCount() > 0);
    context.putFigure(name + "_serving_seconds", stopwatch.elapsed().toMillis() / 1e3);
    Map<Integer, Long> targetIndexes =
        streamReplicas(inspector.getStatus())
            .collect(
                Collectors.toMap(GroupStatus::getGroupId, GroupStatus::getAppliedIndex, Math::max));
    context.waitUntil(
        "the node has caught up",
        () ->
            inspector.getStatus().getNodes(nodeNumber - 1).getGroupsList().stream()
                    .filter(
                        group ->
                            group.getAppliedIndex()
                                >= targetIndexes.getOrDefault(group.getGroupId(), 0L))
                    .count()
                >= before.getGroupsCount());
    context.putFigure(name + "_caught_up_seconds", stopwatch.elapsed().toMillis() / 1e3);
  }

  private static void emptyDisk(ClusterProcess node) throws IOException {
    MoreFiles.deleteDirectoryContents(
        node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static Stream<GroupStatus> streamReplicas(ClusterStatus status) {
    return status.getNodesList().stream().flatMap(node -> node.getGroupsList().stream());
  }

  private static void checkReplicas(ScenarioContext context) throws IOException {
    Optional<Violation> violation = context.getInspector().checkReplicas();
    if (violation.isPresent()) {
      throw new ViolationException(violation.get().kind(), violation.get().message());
    }
  }

  /** An existing cluster must be the new, empty one. */
  private void replaceCluster(ScenarioContext context, BackupConnection connection)
      throws IOException {
    List<ClusterProcess> nodes = context.getProcesses(ProcessRole.INDEX);
    for (ClusterProcess node : nodes) {
      node.kill();
    }
    for (ClusterProcess node : nodes) {
      emptyDisk(node);
      long incarnation = node.getSettings().get(NodeSettings.INCARNATION) ^ 1;
      node.updateSettings(Map.of(NodeSettings.INCARNATION.key(), Long.toString(incarnation)));
      node.start();
    }
    for (ClusterProcess node : nodes) {
      node.awaitReady();
    }
    measureStep(context, "restore", () -> restoreLatestBackup(context, connection));
    getBucket().checkSample(context, sampledTableCount, /* changed= */ true);
    checkReplicas(context);
    measureResources(context, "restored");
  }

  /** Its time includes the takeover's wait, and ends when the cluster serves. */
  private static void restoreLatestBackup(ScenarioContext context, BackupConnection connection)
      throws IOException {
    var firstDifference = new AtomicReference<Difference>();
    Restore.restoreLatest(
        connection, difference -> firstDifference.compareAndSet(null, difference));
    ViolationException.checkAnswer(
        "The first difference", Optional.empty(), Optional.ofNullable(firstDifference.get()));
    context.waitUntil(
        "the cluster serves",
        () ->
            context
                .getClient()
                .lookupAsync(GeneratedBucket.ROOT)
                .handle((found, failure) -> failure == null)
                .join());
  }
}
