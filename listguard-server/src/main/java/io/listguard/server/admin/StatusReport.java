package io.listguard.server.admin;

import io.listguard.common.Units;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ReconcilerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The text of the status page and of {@code listguard status}, without layout. */
public record StatusReport(String summary, List<Section> sections) {
  /** A table with at least one row. */
  public record Section(String title, List<String> columns, List<List<String>> rows) {}

  public static StatusReport of(ClusterStatus status) {
    String summary =
        "%s. %d of %d nodes up, %d partitions, lag bound %s."
            .formatted(
                status.getAvailable()
                    ? "Available"
                    : "Unavailable: " + status.getUnavailableReason(),
                status.getNodesList().stream().filter(node -> node.getError().isEmpty()).count(),
                status.getNodesCount(),
                status.getPartitionCount(),
                Units.formatDuration(Duration.ofMillis(status.getLagBoundMillis())));
    return new StatusReport(
        summary,
        Stream.of(
                describeWarnings(status),
                describeNodes(status),
                describeBacklogs(status),
                describeHotDirectories(status))
            .filter(section -> !section.rows.isEmpty())
            .toList());
  }

  private static Section describeWarnings(ClusterStatus status) {
    return new Section(
        "Warnings",
        List.of("Node", "Warning"),
        status.getNodesList().stream()
            .flatMap(
                node ->
                    Stream.concat(Stream.of(node.getError()), node.getWarningsList().stream())
                        .filter(warning -> !warning.isEmpty())
                        .map(warning -> createRow(node.getNodeId(), warning)))
            .toList());
  }

  private static Section describeNodes(ClusterStatus status) {
    return new Section(
        "Nodes",
        List.of("Node", "State", "Client address", "Uptime", "Connections", "Leader of"),
        status.getNodesList().stream().map(StatusReport::describeNode).toList());
  }

  private static List<String> describeNode(NodeStatus node) {
    if (!node.getError().isEmpty()) {
      return createRow(node.getNodeId(), "down", "-", "-", "-", "-");
    }
    Duration uptime = Duration.ofSeconds(node.getUptimeSeconds());
    return createRow(
        node.getNodeId(),
        "up",
        node.getClientAddress(),
        "%d:%02d:%02d".formatted(uptime.toHours(), uptime.toMinutesPart(), uptime.toSecondsPart()),
        node.getConnectionCount(),
        (node.getLeadsSequencer() ? "sequencer, partitions " : "partitions ")
            + node.getLedPartitionsList());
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
            "Lag violations"),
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
        reconciler.getLagViolationCount());
  }

  private static Section describeHotDirectories(ClusterStatus status) {
    return new Section(
        "Hot directories",
        List.of("Requests/s", "Directory"),
        status.getHotDirectoriesList().stream()
            .map(directory -> createRow(directory.getRequestsPerSecond(), directory.getPath()))
            .toList());
  }

  private static List<String> createRow(Object... cells) {
    return Stream.of(cells).map(String::valueOf).toList();
  }
}
