package io.listguard.server.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.listguard.server.replication.jraft.LibraryCalls;
import io.listguard.server.replication.jraft.PeerIds;
import io.listguard.server.replication.jraft.RpcFactoryAdapter;
import io.listguard.server.replication.jraft.StorageFactoryAdapter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One SOFAJRaft node: its options, and the operations that its API lacks. */
final class RaftNode {
  /** {@link ElectionDriver} replaces failed leaders, so SOFAJRaft's timers are only a fallback. */
  private static final int FALLBACK_TIMEOUT_FACTOR = 6;

  private static final int QUEUE_CAPACITY = 2048;
  private static final long MAX_UNAPPLIED_BYTES = 16 << 20;

  private final HostContext host;
  private final int groupId;
  private final String groupName;
  private final PeerId self;
  private final Duration fallbackTimeout;
  private final NodeImpl node;

  RaftNode(HostContext host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    // SOFAJRaft has JVM-wide registries, so names must differ between clusters.
    this.groupName = "g%s-%x".formatted(groupId, (int) host.config().computeFingerprint());
    this.self = PeerIds.toPeerId(host.config().nodeId());
    this.fallbackTimeout = host.electionTimeout().multipliedBy(FALLBACK_TIMEOUT_FACTOR);
    this.node = new NodeImpl(groupName, self);
  }

  /** Loads the last snapshot and starts as a follower. */
  void start(
      RowStateMachine stateMachine,
      RpcFactoryAdapter.Sender sender,
      Path snapshotDirectory,
      List<Integer> memberIds) {
    NodeOptions options = new RpcFactoryAdapter.Options(sender);
    options.setFsm(stateMachine);
    options.setInitialConf(new Configuration(PeerIds.toPeerIds(memberIds)));
    options.setServiceFactory(
        new StorageFactoryAdapter(host.log(), groupId, stateMachine::getLastSnapshotId));
    options.setSnapshotUri(snapshotDirectory.toString());
    options.setSnapshotIntervalSecs(0);
    options.setSnapshotThrottle(host.snapshotThrottle());
    options.setRpcInstallSnapshotTimeout((int) Duration.ofHours(6).toMillis());
    options.setRpcDefaultTimeout((int) fallbackTimeout.multipliedBy(2).toMillis());
    options.setRpcProcessorThreadPoolSize(3);
    options.setElectionTimeoutMs((int) fallbackTimeout.toMillis());
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);

    RaftOptions raft = options.getRaftOptions();
    raft.setSyncMeta(true);
    raft.setDisruptorBufferSize(QUEUE_CAPACITY);
    raft.setMaxLogsInMemoryBytes(MAX_UNAPPLIED_BYTES);
    raft.setMaxReplicatorInflightMsgs(4);
    raft.setMaxByteCountPerRpc(512 << 10);

    NodeManager.getInstance().addAddress(self.getEndpoint());
    if (!node.init(options)) {
      throw new IllegalStateException(
          "The snapshot in " + snapshotDirectory + " is corrupt or does not match the log");
    }
  }

  Duration getFallbackTimeout() {
    return fallbackTimeout;
  }

  /** Takes no lock. */
  State getState() {
    return node.getNodeState();
  }

  /** Returns false if the node has shut down. Does not block. */
  boolean submitTask(Task task) {
    try {
      node.apply(task);
      return true;
    } catch (IllegalStateException e) {
      return false;
    }
  }

  CompletableFuture<Message> handleRequest(Message request) {
    return LibraryCalls.dispatchRequest(node, request);
  }

  /** Starts an election if the node is still a follower in {@code term}. */
  void startElection(long term) {
    handleRequest(
            TimeoutNowRequest.newBuilder()
                .setGroupId(groupName)
                .setServerId(self.toString())
                .setPeerId(self.toString())
                .setTerm(term)
                .build())
        .join();
  }

  /** Becomes a follower in the next term if the node is still in {@code term}. */
  void leaveTerm(long term) {
    // This candidate's log is older than any, so it raises the term and never gets the vote.
    handleRequest(
            RequestVoteRequest.newBuilder()
                .setGroupId(groupName)
                .setServerId(self.toString())
                .setPeerId(self.toString())
                .setTerm(term + 1)
                .setLastLogTerm(-1)
                .setLastLogIndex(0)
                .setPreVote(false)
                .build())
        .join();
  }

  void transferLeadership(int nodeId) {
    node.transferLeadershipTo(PeerIds.toPeerId(nodeId));
  }

  /** Takes a snapshot, and truncates the log up to the previous one. Never fails. */
  CompletableFuture<Void> takeSnapshot() {
    var finished = new CompletableFuture<Void>();
    node.snapshot(status -> finished.complete(null));
    return finished;
  }

  void stop() {
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
