package io.listguard.verification.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.common.ValueType;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.Finding;
import io.listguard.server.NodeSettings;
import io.listguard.server.inspection.Fsck;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.DeleteRaceChecker;
import io.listguard.verification.history.DirectWriteModel;
import io.listguard.verification.history.DirectWriteModel.FoundObject;
import io.listguard.verification.history.DirectWriteModel.Outcome;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Programs that write to the bucket directly while clients change the same directories. Every tree
 * stays until the end of the run, when it is compared with its model.
 */
final class DirectWriters {
  private static final String TREE_COUNT = "direct_tree_count";

  /** The workers mostly wait for the store's lag. */
  private static final int WORKERS_PER_SCENARIO = 2;

  private static final Duration TREE_INTERVAL = Duration.ofSeconds(1);

  private final String path = "/direct-" + Long.toHexString(Scenarios.getRandom().nextLong());
  private final Queue<DirectTree> trees = new ConcurrentLinkedQueue<>();
  private final Set<String> lostKeys = ConcurrentHashMap.newKeySet();
  private final AtomicInteger nextName = new AtomicInteger();
  private final FaultRun run;
  private final Findings findings;
  private final S3HttpClient store;
  private final ObjectAttributes attributes;
  private final boolean storeHonorsConditions;

  private DirectWriters(FaultRun run) throws IOException {
    this.run = run;
    findings = run.getFindings();
    store = S3HttpClient.connectToStore(run.getEnvironment());
    attributes = ObjectAttributes.probeStore(store, path + "/attributes");
    storeHonorsConditions = probeConditionalDelete();
    findings.logEvent("the store honors If-Match on a DELETE: " + storeHonorsConditions);
    findings.logEvent("the store keeps the attributes " + attributes.supportedHeaders().keySet());
  }

  private boolean probeConditionalDelete() throws IOException {
    String probePath = path + "/conditions";
    store.sendRequest("PUT", probePath, Map.of(), Map.of(), new byte[1]);
    Map<String, String> condition = Map.of("if-match", "\"0\"");
    return store.sendRequest("DELETE", probePath, Map.of(), condition, new byte[0]).statusCode()
        == 412;
  }

  static DirectWriters addTo(FaultRun run) throws IOException {
    var writers = new DirectWriters(run);
    run.excludeFromBucketCheck(writers.path);
    run.addWorkers(writers::startWorkers);
    return writers;
  }

  private void startWorkers(Workload workload) {
    var gateway = new GatewayCalls(S3HttpClient.connectToGateway(run.getEnvironment()));
    for (DirectScenario scenario : DirectScenario.values()) {
      for (int i = 0; i < WORKERS_PER_SCENARIO; i++) {
        workload.startLoop(() -> runScenario(scenario, gateway), TREE_INTERVAL);
      }
    }
  }

  private void runScenario(DirectScenario scenario, GatewayCalls gateway) {
    String name = nextName.getAndIncrement() + "-" + ValueType.formatConstant(scenario);
    var tree =
        new DirectTree(
            path + "/" + name,
            new DirectWriteModel(storeHonorsConditions),
            run,
            store,
            gateway,
            attributes);
    // The gateway's removal of empty parents stops at this file.
    tree.writeObjects("kept");
    scenario.runSteps(tree);
    trees.add(tree);
    findings.incrementCount(TREE_COUNT);
  }

  /** Checks every tree through the cluster of {@code environment}, which must have converged. */
  void checkTrees(Map<String, String> environment) {
    findings.logEvent("checking the trees of the direct writers");
    findings.requireCount(TREE_COUNT, DirectScenario.values().length);
    S3HttpClient gateway = S3HttpClient.connectToGateway(environment);
    try (var inspector = new ClusterInspector(environment)) {
      SortedMap<String, String> storedEtags = inspector.listStoredEtags(path);
      SortedMap<String, String> visibleEtags = inspector.listVisibleEtags(path);
      Set<String> reportedPaths = findReportedPaths(inspector);
      trees.parallelStream()
          .forEach(
              tree -> {
                for (FoundObject object : checkKeys(tree, storedEtags, visibleEtags)) {
                  checkObject(tree, object, gateway, reportedPaths);
                }
              });
    } catch (IOException | UncheckedIOException e) {
      findings.addFailure(e);
    }
  }

  /** Returns the objects that are where the tree's model allows. */
  private List<FoundObject> checkKeys(
      DirectTree tree,
      SortedMap<String, String> storedEtags,
      SortedMap<String, String> visibleEtags) {
    String prefix = tree.getPath() + "/";
    String end = prefix + Character.MAX_VALUE;
    Outcome outcome =
        tree.getModel()
            .checkFinalState(storedEtags.subMap(prefix, end), visibleEtags.subMap(prefix, end));
    outcome.violations().forEach(tree::addViolation);
    for (String lostPath : outcome.lostRewrites()) {
      if (lostKeys.add(lostPath.substring(1))) {
        findings.incrementCount("lost_direct_rewrite_count");
        tree.saveHistory();
      }
    }
    return outcome.objects();
  }

  private void checkObject(
      DirectTree tree, FoundObject object, S3HttpClient gateway, Set<String> reportedPaths) {
    checkAttributes(tree, object, store, Violation.Kind.OBJECT_LOST);
    if (!object.visible()) {
      checkReport(tree, object, reportedPaths);
    } else if (!object.path().endsWith("/")) {
      checkAttributes(tree, object, gateway, Violation.Kind.DIRECT_WRITE_MISPLACED);
      checkBytes(tree, object, gateway);
    }
  }

  private Set<String> findReportedPaths(ClusterInspector inspector) throws IOException {
    Fsck.Report report =
        new Fsck(
                request -> inspector.sendOverlay(request.toBuilder()),
                Uninterruptibles::sleepUninterruptibly,
                findings::logEvent)
            .checkSubtree(path, /* repair= */ false);
    return Set.copyOf(report.findings().keySet().stream().map(Finding::getPath).toList());
  }

  /** {@code fsck} must name a hidden object, or a hidden directory above it. */
  private void checkReport(DirectTree tree, FoundObject object, Set<String> reportedPaths) {
    findings.incrementCount("checked_hidden_object_count");
    if (reportedPaths.stream()
        .noneMatch(
            reported -> (object.path() + "/").startsWith(reported.replaceFirst("/?$", "/")))) {
      tree.addViolation(
          new Violation(
              Violation.Kind.DIRECT_WRITE_MISPLACED,
              object.path() + " is hidden, and fsck does not report it"));
    }
  }

  private static void checkAttributes(
      DirectTree tree, FoundObject object, S3HttpClient endpoint, Violation.Kind kind) {
    Map<String, String> expected = object.version().attributes();
    Map<String, String> actual;
    try {
      actual = ObjectAttributes.readAttributes(endpoint, object.path(), expected);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!actual.equals(expected)) {
      tree.addViolation(
          new Violation(
              kind,
              "%s has the attributes %s at %s, expected %s"
                  .formatted(object.path(), actual, endpoint, new TreeMap<>(expected))));
    }
  }

  private static void checkBytes(DirectTree tree, FoundObject object, S3HttpClient gateway) {
    var content = object.version().content();
    Result result = new GatewayCalls(gateway).executeCall(new Call.Read(object.path()));
    if (!result.equals(new Result.FoundFile(content.length(), content.computeEtag()))) {
      tree.addViolation(
          new Violation(
              Violation.Kind.DIRECT_WRITE_MISPLACED,
              "A read of " + object.path() + " got " + result + ", expected " + content));
    }
  }

  /** Stops the store, and checks each lost rewrite against its request logs. */
  void checkLostRewrites(LocalCluster cluster) throws IOException {
    var checker = new DeleteRaceChecker(lostKeys);
    FaultRun.readRequestLogs(cluster, checker::addRequest);
    Duration longestRequest =
        cluster
            .getProcesses(ProcessRole.INDEX)
            .get(0)
            .getSettings()
            .get(NodeSettings.LONGEST_REQUEST);
    checker.findViolations(run.getLagBound(), longestRequest).forEach(findings::addViolation);
  }
}
