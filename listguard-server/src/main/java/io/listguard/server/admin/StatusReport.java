package io.listguard.server.admin;

import io.listguard.common.Units;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.CallerWaits;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.GatewayStatus;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ReconcilerStatus;
import io.listguard.protocol.wire.WorkSurvey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text of the status page and of {@code listguard status}, without layout. */
public record StatusReport(String summary, List<Section> sections) {
  private static final int MAX_WAIT_ROW_COUNT = 10;
  private static final int MAX_LOAD_ROW_COUNT = 10;

  /** Three missed reports. */
  private static final int MAX_GATEWAY_SILENCE_SECONDS = 15;

  /** A table with at least one row. */
  public record Section(String title, List<String> columns, List<List<String>> rows) {}

  public static StatusReport of(ClusterStatus status) {
    String summary =
        "%s. %d of %d nodes up, %d partitions."
            .formatted(
                status.getAvailable()
                    ? "Available"
                    : "Unavailable: " + status.getUnavailableReason(),
                status.getNodesList().stream().filter(node -> node.getError().isEmpty()).count(),
                status.getNodesCount(),
                status.getPartitionCount());
    return new StatusReport(
        summary,
        Stream.of(
                describeWarnings(status),
                describeNodes(status),
                describeGateways(status),
                LoadTable.JOB.describeLoad(status.getLoad(), MAX_LOAD_ROW_COUNT),
                LoadTable.TOKEN.describeLoad(status.getLoad(), MAX_LOAD_ROW_COUNT),
                LoadTable.DIRECTORY.describeLoad(status.getLoad(), MAX_LOAD_ROW_COUNT),
                describeStore(status),
                describeRenames(status),
                describeBacklogs(status),
                describeWaits(status))
            .filter(section -> !section.rows.isEmpty())
            .toList());
  }

  private static Section describeWarnings(ClusterStatus status) {
    return new Section(
        "Warnings",
        List.of("Node", "Warning"),
        Stream.concat(
                status.getNodesList().stream()
                    .flatMap(
                        node ->
                            Stream.concat(
                                    Stream.of(node.getError()), node.getWarningsList().stream())
                                .filter(warning -> !warning.isEmpty())
                                .map(warning -> createRow(node.getNodeId(), warning))),
                status.getGatewaysList().stream()
                    .flatMap(
                        gateway ->
                            gateway.getWarningsList().stream()
                                .map(
                                    warning ->
                                        createRow("gateway " + gateway.getAddress(), warning))))
            .toList());
  }

  private static Section describeNodes(ClusterStatus status) {
    return new Section(
        "Nodes",
        List.of(
            "Node",
            "State",
            "Client address",
            "Uptime",
            "Connections",
            "Memory",
            "Disk",
            "Wire version",
            "Leader of"),
        status.getNodesList().stream().map(StatusReport::describeNode).toList());
  }

  private static List<String> describeNode(NodeStatus node) {
    if (!node.getError().isEmpty()) {
      return createRow(node.getNodeId(), "down", "-", "-", "-", "-", "-", "-", "-");
    }
    List<String> groups = new ArrayList<>();
    if (node.getLeadsSequencer()) {
      groups.add("sequencer");
    }
    if (node.getLedPartitionsCount() > 0) {
      groups.add("partitions " + node.getLedPartitionsList());
    }
    return createRow(
        node.getNodeId(),
        "up",
        node.getClientAddress(),
        formatUptime(node.getUptimeSeconds()),
        node.getConnectionCount(),
        formatGibibytes(node.getResources().getResidentBytes()),
        formatGibibytes(node.getResources().getDiskBytes()),
        node.getMaxWireVersion(),
        String.join(", ", groups));
  }

  private static Section describeStore(ClusterStatus status) {
    String observedLag =
        status.getNodesList().stream()
            .filter(NodeStatus::hasObservedLagMillis)
            .map(NodeStatus::getObservedLagMillis)
            .max(Long::compare)
            .map(
                millis ->
                    String.format(
                        Locale.ROOT,
                        "%.1fs (%s of the bound)",
                        millis / 1e3,
                        formatShare(millis, status.getLagBoundMillis())))
            .orElse("no sample yet");
    WorkSurvey survey = status.getSurvey();
    return new Section(
        "Store",
        List.of("Observed lag", "Lag bound", "Tombstones"),
        List.of(
            createRow(
                observedLag,
                Units.formatDuration(Duration.ofMillis(status.getLagBoundMillis())),
                status.hasSurvey()
                    ? formatCount(survey.getTombstoneCount(), survey.getTruncated())
                    : "not counted yet, nor are renames")));
  }

  private static Section describeRenames(ClusterStatus status) {
    return new Section(
        "Pending renames",
        List.of("Progress", "Moved in the bucket", "Files", "Renamed directory"),
        status.getSurvey().getRenamesList().stream()
            .map(
                rename ->
                    createRow(
                        rename.getTruncated()
                            ? "-"
                            : formatShare(rename.getMovedFileCount(), rename.getFileCount()),
                        rename.getMovedFileCount(),
                        formatCount(rename.getFileCount(), rename.getTruncated()),
                        rename.getPath()))
            .toList());
  }

  private static String formatGibibytes(long byteCount) {
    return String.format(Locale.ROOT, "%.1f GiB", byteCount / (double) (1 << 30));
  }

  private static String formatShare(long part, long total) {
    return 100 * part / Math.max(1, total) + "%";
  }

  private static String formatCount(long count, boolean isLowerBound) {
    return (isLowerBound ? "at least " : "") + count;
  }

  private static Section describeBacklogs(ClusterStatus status) {
    return new Section(
        "Reconciler",
        List.of(
            "Node",
            "Names",
            "Claims",
            "Released",
            "Directories",
            "Imports",
            "Overdue",
            "Tombstones pruned",
            "Lag violations",
            "Retained bytes",
            "Hidden objects",
            "Missing objects"),
        status.getNodesList().stream()
            .filter(NodeStatus::hasReconciler)
            .map(StatusReport::describeBacklog)
            .toList());
  }

  private static List<String> describeBacklog(NodeStatus node) {
    ReconcilerStatus reconciler = node.getReconciler();
    Backlog backlog = reconciler.getBacklog();
    return createRow(
        node.getNodeId(),
        backlog.getNameCount(),
        backlog.getClaimCount(),
        backlog.getReleasedObjectCount(),
        backlog.getDirectoryCount(),
        backlog.getImportCount(),
        reconciler.getBacklogAgeSeconds() + "s",
        reconciler.getPrunedTombstoneCount(),
        reconciler.getLagViolationCount(),
        reconciler.getRetainedByteCount(),
        reconciler.getHiddenObjectCount(),
        reconciler.getMissingObjectCount());
  }

  private static Section describeWaits(ClusterStatus status) {
    Map<String, CallerWaits> waitsByPath =
        status.getNodesList().stream()
            .flatMap(node -> node.getReconciler().getCallerWaitsList().stream())
            .collect(
                Collectors.toMap(CallerWaits::getPath, waits -> waits, StatusReport::addWaits));
    return new Section(
        "Shared directories",
        List.of(
            "Waits for direct writers", "Total time", "If no program writes there directly, run"),
        waitsByPath.values().stream()
            .sorted(Comparator.comparingLong(CallerWaits::getTotalMillis).reversed())
            .limit(MAX_WAIT_ROW_COUNT)
            .map(
                waits ->
                    createRow(
                        waits.getCallCount(),
                        waits.getTotalMillis() / 1000 + "s",
                        "listguard adopt " + waits.getPath()))
            .toList());
  }

  private static CallerWaits addWaits(CallerWaits first, CallerWaits second) {
    return first.toBuilder()
        .setCallCount(first.getCallCount() + second.getCallCount())
        .setTotalMillis(first.getTotalMillis() + second.getTotalMillis())
        .build();
  }

  private static Section describeGateways(ClusterStatus status) {
    return new Section(
        "Gateways",
        List.of("Gateway", "State", "Uptime", "Connections", "Requests/s"),
        status.getGatewaysList().stream().map(StatusReport::describeGateway).toList());
  }

  private static List<String> describeGateway(GatewayStatus gateway) {
    return gateway.getSilentSeconds() > MAX_GATEWAY_SILENCE_SECONDS
        ? createRow(
            gateway.getAddress(), "silent for " + gateway.getSilentSeconds() + "s", "-", "-", "-")
        : createRow(
            gateway.getAddress(),
            "up",
            formatUptime(gateway.getUptimeSeconds()),
            gateway.getConnectionCount(),
            LoadTable.formatNumber(gateway.getRequestsPerSecond()));
  }

  private static String formatUptime(long seconds) {
    Duration uptime = Duration.ofSeconds(seconds);
    return "%d:%02d:%02d"
        .formatted(uptime.toHours(), uptime.toMinutesPart(), uptime.toSecondsPart());
  }

  private static List<String> createRow(Object... cells) {
    return Stream.of(cells).map(String::valueOf).toList();
  }
}
