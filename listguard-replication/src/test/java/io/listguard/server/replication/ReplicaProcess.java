package io.listguard.server.replication;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.Principal;
import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.RaftResponse;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.storage.RowBatch;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A {@link ReplicaHost} that answers each request line on standard input with one line. */
final class ReplicaProcess {
  private static final ByteString COUNTER_KEY = copyFromUtf8("counter");

  private final Map<Integer, Leadership> leaderships = new ConcurrentHashMap<>();
  private final PrintStream acknowledgements;
  private final ReplicaHost host;
  private final RejectionDelay rejectionDelay = new RejectionDelay();
  private final ConfigurationFilter configurationFilter = new ConfigurationFilter();
  private volatile boolean incrementing;

  private ReplicaProcess(ReplicationConfig config, Path acknowledgementFile) throws IOException {
    acknowledgements =
        new PrintStream(new FileOutputStream(acknowledgementFile.toFile(), true), true, UTF_8);
    host = ReplicaHost.open(config, new NettyTransport("token"), this::startLeadership);
  }

  /** Takes the cluster's directory, the node id, the group count and every node's port. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int nodeId = Integer.parseInt(arguments[1]);
    Map<Integer, HostAndPort> addresses = new HashMap<>();
    for (int i = 3; i < arguments.length; i++) {
      addresses.put(i - 3, HostAndPort.fromParts("127.0.0.1", Integer.parseInt(arguments[i])));
    }
    var config =
        new ReplicationConfig(
            "test",
            nodeId,
            addresses,
            Integer.parseInt(arguments[2]),
            3,
            directory.resolve("data-" + nodeId),
            Settings.load(directory.resolve("node.properties"), ReplicationSettings.ALL));
    var process = new ReplicaProcess(config, directory.resolve("acknowledgements"));
    RpcServer server =
        RpcServer.builder(
                EventLoops.getShared(), token -> Principal.newBuilder().setIndexNode(true).build())
            .addService(RpcService.RAFT, RaftRequest.parser(), process::handleRaftRequest)
            .start(addresses.get(nodeId));
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    input.lines().forEach(line -> System.out.println(process.answerRequest(line)));
    process.host.close();
    server.close();
  }

  private CompletableFuture<RpcMessage<RaftResponse>> handleRaftRequest(
      Principal principal, RpcMessage<RaftRequest> request) {
    configurationFilter.checkRequest(request);
    return host.handle(principal, request)
        .thenCompose(reply -> rejectionDelay.delayReply(request, reply));
  }

  private String answerRequest(String line) {
    return Futures.call(() -> runRequest(Splitter.on(' ').splitToList(line)))
        .orTimeout(20, TimeUnit.SECONDS)
        .exceptionally(failure -> "error: " + Futures.unwrap(failure))
        .join();
  }

  private static TermReport parseTermReport(String hex) {
    try {
      return TermReport.parseFrom(ByteString.fromHex(hex));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Invalid TermReport " + hex, e);
    }
  }

  private CompletableFuture<String> runRequest(List<String> words) {
    int id = words.size() > 1 ? Integer.parseInt(words.get(1)) : 0;
    return switch (words.get(0)) {
      case "start" -> runAction(host::start);
      case "confirm-disk" -> runAction(host::confirmDisk);
      case "prepare-reboot" -> runAction(host::prepareReboot);
      case "is-demoted" -> completedFuture(String.valueOf(host.isDemoted()));
      case "report-cpu-percent" ->
          runAction(
              () ->
                  host.setLoad(
                      NodeLoad.newBuilder().setCallsPerSecond(10_000).setCpuPercent(id).build()));
      case "step-down" -> runAction(getLeadership(id)::stepDown);
      case "start-load" -> runAction(this::startLoad);
      case "stop-load" -> runAction(() -> incrementing = false);
      case "hold-rejections" -> runAction(rejectionDelay::holdRejections);
      case "await-rejections" -> rejectionDelay.awaitRejections().thenApply(ignored -> "ok");
      case "release-rejections" -> runAction(rejectionDelay::releaseRejections);
      case "refuse-configuration" -> runAction(() -> configurationFilter.refuseConfiguration(id));
      case "accept-configuration" -> runAction(configurationFilter::acceptConfiguration);
      case "refusal-count" ->
          completedFuture(String.valueOf(configurationFilter.getRefusalCount()));
      case "roles" ->
          completedFuture(
              host.getStatus().stream().map(status -> status.role().name()).collect(joining(" ")));
      case "is-down" -> completedFuture(String.valueOf(host.isNodeDown(id)));
      case "term" -> completedFuture(String.valueOf(host.getStatus().get(id).term()));
      case "applied-index" ->
          completedFuture(String.valueOf(host.getStatus().get(id).appliedIndex()));
      case "wait-reason" -> completedFuture(host.getStatus().get(id).waitReason());
      case "leader" -> completedFuture(String.valueOf(host.findLeader(id).orElse(-1)));
      case "compare" ->
          host.compareReplicas(id)
              .thenApply(
                  result ->
                      result.getChecksumsByNodeMap().values().stream()
                          .map(String::valueOf)
                          .collect(joining(" ")));
      case "add" ->
          changeMembers(
              MembershipChange.newBuilder().setAddedNodeId(id).setAddedPeerAddress(words.get(2)));
      case "replace" ->
          changeMembers(
              MembershipChange.newBuilder()
                  .setRemovedNodeId(id)
                  .setAddedNodeId(Integer.parseInt(words.get(2)))
                  .setAddedPeerAddress(words.get(3)));
      case "progress" -> changeMembers(MembershipChange.newBuilder());
      case "remove" -> changeMembers(MembershipChange.newBuilder().setRemovedNodeId(id));
      case "put" -> putRow(id, words.get(2), copyFromUtf8(words.get(3)));
      case "fill" -> putRow(id, words.get(2), createRandomValue(Integer.parseInt(words.get(3))));
      case "report" ->
          completedFuture(
              BaseEncoding.base16().encode(host.reportTerm(id).orElseThrow().toByteArray()));
      case "confirm" ->
          getLeadership(id).confirm(parseTermReport(words.get(2))).thenApply(ignored -> "ok");
      case "get" -> readRow(getLeadership(id), words.get(2));
      default -> throw new IllegalArgumentException("Unknown request " + words);
    };
  }

  private CompletableFuture<String> changeMembers(MembershipChange.Builder change) {
    return host.changeMembers(change.build())
        .thenApply(progress -> progress.getComplete() ? "ok" : "error: incomplete");
  }

  private static CompletableFuture<String> runAction(Runnable action) {
    action.run();
    return completedFuture("ok");
  }

  private Leadership getLeadership(int groupId) {
    return Objects.requireNonNull(leaderships.get(groupId), "never led the group");
  }

  private CompletableFuture<String> putRow(int groupId, String key, ByteString value) {
    var batch = new RowBatch();
    batch.put(copyFromUtf8(key), value);
    return getLeadership(groupId).append(batch).thenApply(ignored -> "ok");
  }

  /** Reads first, so that only confirm() stands between a deposed leader and a stale answer. */
  private static CompletableFuture<String> readRow(Leadership leadership, String key) {
    ByteString value = leadership.getRows().get(copyFromUtf8(key));
    return leadership
        .confirm()
        .thenApply(ignored -> value == null ? "absent" : value.toStringUtf8());
  }

  private synchronized void startLeadership(Leadership leadership) {
    acknowledgements.print(
        "group %s leadership %s\n".formatted(leadership.getGroupId(), leadership.getTerm()));
    leaderships.put(leadership.getGroupId(), leadership);
    incrementCounter(leadership);
  }

  private synchronized void startLoad() {
    incrementing = true;
    leaderships.values().forEach(this::incrementCounter);
  }

  /** A lost write makes two increments acknowledge the same value. */
  private void incrementCounter(Leadership leadership) {
    if (!incrementing || leadership.getEnd().isDone()) {
      return;
    }
    ByteString stored = leadership.getRows().get(COUNTER_KEY);
    long value = stored == null ? 1 : Long.parseLong(stored.toStringUtf8()) + 1;
    var batch = new RowBatch();
    batch.put(COUNTER_KEY, copyFromUtf8(String.valueOf(value)));
    batch.put(copyFromUtf8("row" + value), createRandomValue(1000));
    batch.delete(copyFromUtf8("row" + value / 2));
    Futures.addCallback(
        leadership.append(batch),
        ignored -> {
          acknowledgements.print("group %s counter %s\n".formatted(leadership.getGroupId(), value));
          incrementCounter(leadership);
        },
        failure -> System.err.println("Increment failed: " + failure));
  }

  private static ByteString createRandomValue(int size) {
    var bytes = new byte[size];
    ThreadLocalRandom.current().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
