package io.listguard.server.replication;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.ReplicaStatus.Role;
import io.listguard.server.replication.jraft.PeerIds;
import io.listguard.server.replication.jraft.RpcFactoryAdapter;
import io.listguard.server.replication.jraft.VerifiedSnapshotStorage;
import io.listguard.server.replication.log.GroupState;
import io.listguard.server.replication.proto.ReplicaState;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.replication.topology.Members;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of one group. Every Raft message passes through it in both directions, which
 * is where the {@link RestartRule} is enforced.
 */
final class Replica implements RpcFactoryAdapter.Sender {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** An append that always timed out would block all later ones. */
  private static final int MIN_APPEND_BYTES_PER_SECOND = 1 << 20;

  private final HostContext host;
  private final int groupId;

  private final RowStore rows;
  private final RowStateMachine stateMachine;
  private final RestartRule restartRule;
  private final RaftNode node;
  private final ElectionDriver elections;
  private final MoveDriver moves;
  private final LogRetention retention;
  private final SealStore seals = new SealStore();
  private final StallDetector stallDetector = new StallDetector();
  private final EntryBacklog unappliedEntries = new EntryBacklog();
  private final Executor appendExecutor;
  private final AtomicInteger queuedRequestCount = new AtomicInteger();

  // A follower can acknowledge an entry, and forget it, before this leader has synced it.
  private final AtomicReference<LogId> lastSentEntry = new AtomicReference<>(new LogId());

  private volatile boolean tickRunning;
  private volatile boolean running;
  private volatile boolean voter;
  private volatile boolean retiring;
  private volatile boolean stopped;
  private volatile @Nullable RaftLeadership lastLeadership;
  private volatile OptionalInt followedLeaderId = OptionalInt.empty();

  /** Opens the rows. */
  Replica(HostContext host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    Path directory = host.config().getGroupDirectory(groupId);
    Path snapshotDirectory = directory.resolve("snapshots");
    try {
      DurableFiles.createDirectories(snapshotDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.rows = new RowStore(host.engine(), directory.resolve("rows"), host.failure()::complete);

    this.stateMachine = new RowStateMachine(this, rows, host);
    this.restartRule = new RestartRule(host, groupId);
    this.node = new RaftNode(host, groupId, snapshotDirectory);
    this.elections = new ElectionDriver(this, node, stallDetector, host);
    this.moves = new MoveDriver(node, host);
    this.retention =
        new LogRetention(
            host.log(),
            groupId,
            () -> stateMachine.getLastSnapshotId().getIndex(),
            host.peers()::isReachable,
            System::nanoTime);
    this.appendExecutor = MoreExecutors.newSequentialExecutor(host.blockingExecutor());
  }

  int getGroupId() {
    return groupId;
  }

  Members getMembers() {
    return host.topology().getMembers(groupId);
  }

  private List<Integer> listOtherMembers() {
    return getMembers().listOthers(host.config().nodeId());
  }

  long getSettledEpoch() {
    return moves.getSettledEpoch();
  }

  long getStalledEpoch() {
    return moves.getStalledEpoch();
  }

  long getTerm() {
    return host.log().getState(groupId).term();
  }

  /** Starts the periodic work in the background, unless there is none or it is still running. */
  void scheduleTick() {
    boolean isIdle = restartRule.isRecovered() && elections.isIdle() && !getMembers().isMoving();
    if (!tickRunning && !stopped && !(isIdle && voter)) {
      tickRunning = true;
      host.blockingExecutor().execute(this::runTick);
    }
  }

  private synchronized void runTick() {
    try {
      if (!stopped && !running) {
        startIfPermitted();
      }
      if (!stopped && running) {
        refreshEligibility();
        elections.runTick();
        advanceMove();
      }
    } catch (RuntimeException e) {
      host.failure().complete(e);
    } finally {
      tickRunning = false;
    }
  }

  private void startIfPermitted() {
    if (restartRule.needsStates()) {
      restartRule.collectStates();
    }
    if (!restartRule.needsStates()) {
      // After the first epoch, a replica with an empty log gets its configuration from the leader.
      Members members = getMembers();
      List<Integer> initialIds = members.epoch() == 0 ? members.targetIds() : List.of();
      node.start(stateMachine, this, initialIds);
      refreshEligibility();
      running = true;
    }
  }

  private void refreshEligibility() {
    restartRule.updateMark();
    voter = node.isVoter();
  }

  private void advanceMove() {
    Members members = getMembers();
    RaftLeadership leadership = getLeadership();
    if (leadership != null
        && members.isMoving()
        && (members.targetIds().contains(host.config().nodeId())
            || !elections.transferLeadership(members.targetIds()))) {
      moves.runTick(leadership, members);
    }
  }

  SealStore getSeals() {
    return seals;
  }

  /** Requires that the replica is closed. Blocks. */
  boolean depositSeal() {
    return restartRule.depositSeal();
  }

  boolean needsStates() {
    return restartRule.needsStates();
  }

  /** Returns whether the restart rule was restricting the replica. */
  synchronized boolean confirmDisk() {
    boolean wasRecovering = !stopped && !restartRule.isRecovered();
    if (wasRecovering) {
      restartRule.confirmDisk();
    }
    return wasRecovering;
  }

  Optional<TermReport> reportTerm() {
    var report =
        TermReport.newBuilder()
            .setNodeId(host.config().nodeId())
            .setTopologyVersion(host.topology().get().getVersion());
    return running && !stopped ? Optional.of(report.setTerm(getTerm()).build()) : Optional.empty();
  }

  /** Throws unless the replica takes part in Raft. */
  void checkRunning() {
    if (!running || stopped) {
      throw createRefusal();
    }
  }

  private RequestException createRefusal() {
    return new RequestException(ErrorCode.UNAVAILABLE, "Group " + groupId + ": " + getWaitReason());
  }

  CompletableFuture<Message> handleRequest(Message request) {
    checkRunning();
    if ((request instanceof TimeoutNowRequest && !mayCampaign())
        || (request instanceof RequestVoteRequest vote && !admitVoteRequest(vote))) {
      throw createRefusal();
    }
    if (request instanceof GetFileRequest) {
      return CompletableFuture.supplyAsync(
          () -> readSnapshotChunk(request), host.blockingExecutor());
    }
    if (request instanceof AppendEntriesRequest append) {
      return handleAppend(append);
    }
    // A vote is synced under SOFAJRaft's lock, for which no append may wait on a network thread.
    queuedRequestCount.incrementAndGet();
    // SOFAJRaft continues an election after its shutdown, and throws when it sends the first vote
    // request.
    return Futures.recover(
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(this::runQueuedRequest, host.blockingExecutor()),
        IllegalStateException.class,
        failure -> {
          throw stopped ? createRefusal() : failure;
        });
  }

  /** Keeps the order of arrival, and stays on the network thread if SOFAJRaft will not block. */
  private CompletableFuture<Message> handleAppend(AppendEntriesRequest request) {
    if (request.getEntriesCount() > 0 && request.getTerm() >= getTerm()) {
      admitEntries(request);
    }

    // A new term needs a sync, and a long backlog of unapplied entries fills a bounded queue.
    if (queuedRequestCount.get() == 0
        && request.getTerm() == getTerm()
        && request.getPrevLogIndex() - rows.getAppliedIndex() < RaftNode.QUEUE_CAPACITY / 2) {
      return node.handleRequest(request);
    }
    queuedRequestCount.incrementAndGet();
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::runQueuedRequest, appendExecutor);
  }

  private CompletableFuture<Message> runQueuedRequest(Message request) {
    try {
      return node.handleRequest(request);
    } finally {
      queuedRequestCount.decrementAndGet();
    }
  }

  private void admitEntries(AppendEntriesRequest request) {
    long previousIndex = request.getPrevLogIndex();
    if (unappliedEntries.isFull(
        stateMachine.getLastProcessedIndex(),
        Math.min(request.getCommittedIndex(), previousIndex))) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "Group " + groupId + " has too many committed entries to apply");
    }
    unappliedEntries.addEntries(previousIndex, request.getEntriesCount(), request.getData().size());
  }

  private static boolean hasErrorCode(Message response, int code) {
    return response instanceof ErrorResponse error && error.getErrorCode() == code;
  }

  private Message readSnapshotChunk(Message request) {
    retention.recordChunkRead();
    Message chunk = node.handleRequest(request).join();
    if (hasErrorCode(chunk, RaftError.EIO.getNumber())) {
      // The follower would treat that code as a failure of its own disk.
      node.verifySnapshot();
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "Cannot read the snapshot of group " + groupId);
    }

    host.snapshotRateLimiter().acquire(chunk.getSerializedSize());
    return chunk;
  }

  @Override
  public boolean isLogTail(long index) {
    return index >= host.log().getState(groupId).lastIndex() - 1;
  }

  @Override
  public CompletableFuture<Message> sendRequest(int nodeId, Message request, Duration timeout) {
    if (stopped || (request instanceof RequestVoteRequest vote && !admitVoteRequest(vote))) {
      return CompletableFuture.failedFuture(createRefusal());
    }
    if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
      if (getMembers().isMoving() && hasUncommittedRemoval(append, nodeId)) {
        return CompletableFuture.failedFuture(
            new RequestException(
                ErrorCode.UNAVAILABLE, "The removal of node " + nodeId + " is not committed yet"));
      }
      var lastEntry =
          new LogId(
              append.getPrevLogIndex() + append.getEntriesCount(),
              append.getEntries(append.getEntriesCount() - 1).getTerm());
      lastSentEntry.accumulateAndGet(lastEntry, Comparators::max);
      timeout = timeout.plusSeconds(append.getData().size() / MIN_APPEND_BYTES_PER_SECOND);
    }
    CompletableFuture<Message> call = host.peers().callLibrary(nodeId, groupId, request, timeout);
    if (request instanceof InstallSnapshotRequest install) {
      long index = install.getMeta().getLastIncludedIndex();
      call = trackCall(nodeId, index, call.thenCompose(this::verifySnapshotIfRejected));
      retention.recordInstallCall(nodeId, call);
    } else if (request instanceof AppendEntriesRequest append
        && (append.hasData() || append.getEntriesCount() > 0)) {
      call = trackCall(nodeId, append.getPrevLogIndex() + append.getEntriesCount(), call);
    }
    return call;
  }

  /** Tracks a call whose success means that the follower has the log up to {@code lastIndex}. */
  private CompletableFuture<Message> trackCall(
      int followerId, long lastIndex, CompletableFuture<Message> call) {
    stallDetector.recordCall(followerId, call);
    return call.thenApply(
        response -> {
          if ((response instanceof AppendEntriesResponse append && append.getSuccess())
              || (response instanceof InstallSnapshotResponse install && install.getSuccess())) {
            retention.recordMatch(followerId, lastIndex);
          }
          return response;
        });
  }

  /**
   * Returns whether {@code request} has an uncommitted configuration without {@code nodeId}. With
   * that entry the node could not campaign, and would refuse its vote to the members that lack the
   * entry and still need that vote.
   */
  private static boolean hasUncommittedRemoval(AppendEntriesRequest request, int nodeId) {
    String peerName = PeerIds.toPeerId(nodeId).toString();
    return request.getEntriesList().stream()
        .skip(Math.max(0, request.getCommittedIndex() - request.getPrevLogIndex()))
        // A new leader knows no commit index, and may need the node to commit its first entry.
        .filter(entry -> entry.getTerm() == request.getTerm())
        .anyMatch(
            entry ->
                entry.getPeersCount() > 0
                    && !entry.getPeersList().contains(peerName)
                    && !entry.getOldPeersList().contains(peerName));
  }

  private CompletableFuture<Message> verifySnapshotIfRejected(Message response) {
    return hasErrorCode(response, VerifiedSnapshotStorage.CORRUPT_DOWNLOAD_CODE)
        ? CompletableFuture.runAsync(node::verifySnapshot, host.blockingExecutor())
            .thenApply(unused -> response)
        : CompletableFuture.completedFuture(response);
  }

  /** Applies to the replica's own requests too, since a candidate votes for itself. */
  private boolean admitVoteRequest(RequestVoteRequest request) {
    var candidateEntry = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    if (!restartRule.permitsCandidate(candidateEntry)) {
      return false;
    }
    if (!request.getPreVote() && candidateEntry.compareTo(restartRule.getLastSyncedEntry()) >= 0) {
      elections.recordVote(request.getTerm());
    }
    return true;
  }

  private boolean mayCampaign() {
    return voter && !retiring && !stopped && restartRule.isRecovered();
  }

  /** Does not block. */
  ReplicaState getState() {
    LogId lastEntry =
        Comparators.max(
            restartRule.getLastSyncedEntry(), Objects.requireNonNull(lastSentEntry.get()));
    return ReplicaState.newBuilder()
        .setEpoch(getMembers().epoch())
        .setTerm(getTerm())
        .setLastTerm(lastEntry.getTerm())
        .setLastIndex(lastEntry.getIndex())
        .setAppliedIndex(rows.getAppliedIndex())
        .setMayVote(running && !stopped)
        .setMayCampaign(mayCampaign())
        .setIsLeader(node.getState() == State.STATE_LEADER && !stopped)
        .setHasLeader(findLeader().isPresent() || elections.isElectionRunning())
        .build();
  }

  /** Returns the leader that this replica knows, if that is reachable. */
  OptionalInt findLeader() {
    if (node.getState() == State.STATE_LEADER) {
      return OptionalInt.of(host.config().nodeId());
    }
    OptionalInt leaderId = followedLeaderId;
    return leaderId.isPresent() && host.peers().isLeading(leaderId.getAsInt(), groupId, getTerm())
        ? leaderId
        : OptionalInt.empty();
  }

  void setFollowedLeader(OptionalInt leaderId) {
    followedLeaderId = leaderId;
    if (leaderId.isPresent()) {
      elections.recordLeader();
    }
  }

  /** Returns the highest term that this replica certainly does not lead any more. */
  long getLastEndedTerm() {
    if (!running || stopped) {
      return Long.MAX_VALUE;
    }
    // SOFAJRaft becomes a candidate before it syncs the new term, so the term is read first.
    long term = getTerm();
    State state = node.getState();
    boolean mayLead = state == State.STATE_LEADER || state == State.STATE_CANDIDATE;
    return mayLead ? term - 1 : term;
  }

  /** Called once the term's first entry, and so every earlier one, is applied. */
  void startLeadership(long term) {
    elections.recordLeader();
    RaftLeadership previous = lastLeadership;
    if (previous != null && previous.getTerm() == term) {
      // SOFAJRaft resumes a term after a failed transfer, but a term has only one leadership.
      host.blockingExecutor().execute(() -> node.leaveTerm(term));
      return;
    }
    var leadership = new RaftLeadership(this, node, rows, host, term);
    lastLeadership = leadership;
    if (stopped) {
      stop();
      return;
    }
    LOG.info("Leading group {} in term {}", groupId, term);
    try {
      host.listener().onLeadershipStart(leadership);
    } catch (RuntimeException e) {
      LOG.error("The leadership listener of group {} failed", groupId, e);
      leadership.resign(e.toString());
    }
  }

  void endLeadership(String reason) {
    RaftLeadership leadership = lastLeadership;
    if (leadership != null) {
      leadership.markEnded(reason);
    }
  }

  @Nullable RaftLeadership getLeadership() {
    RaftLeadership leadership = lastLeadership;
    return leadership == null || leadership.getEnd().isDone() ? null : leadership;
  }

  CompletableFuture<Long> getChecksum(long index) {
    return stateMachine.getChecksum(index);
  }

  boolean isSendingSnapshot() {
    return retention.isSendingSnapshot();
  }

  boolean needsSnapshot(LogRetention.DiskState disk) {
    if (listOtherMembers().stream().anyMatch(host.peers()::isTemporarilyDown)) {
      retention.recordOutage();
    }
    return running && !stopped && retention.needsSnapshot(disk);
  }

  CompletableFuture<Void> takeSnapshot() {
    return node.takeSnapshot();
  }

  ReplicaStatus getStatus() {
    GroupState state = host.log().getState(groupId);
    return new ReplicaStatus(
        groupId,
        getRole(),
        state.term(),
        findLeader(),
        rows.getAppliedIndex(),
        state.lastIndex(),
        getMembers().allIds(),
        getWaitReason());
  }

  private Role getRole() {
    if (stopped) {
      return Role.STOPPED;
    } else if (!restartRule.isRecovered()) {
      return Role.RECOVERING;
    } else if (getLeadership() != null) {
      return Role.LEADER;
    }
    State state = node.getState();
    return state == State.STATE_CANDIDATE || state == State.STATE_LEADER
        ? Role.CANDIDATE
        : Role.FOLLOWER;
  }

  private String getWaitReason() {
    String others = host.peers().describeNodes(listOtherMembers());
    return switch (getRole()) {
      case STOPPED -> host.failure().thenApply(failure -> "failed: " + failure).getNow("closed");
      case RECOVERING -> restartRule.getWaitReason();
      case CANDIDATE -> "the election has not finished: " + others;
      case FOLLOWER -> findLeader().isEmpty() ? "no leader is reachable: " + others : "";
      case LEADER -> "";
    };
  }

  /** Stops campaigning, and returns whether a transfer of the leadership has started. */
  synchronized boolean retire() {
    retiring = true;
    return getLeadership() != null && elections.transferLeadership(listOtherMembers());
  }

  /** Stops sending and answering Raft messages. Does not block. */
  void stop() {
    stopped = true;
    endLeadership("the replica has stopped");
  }

  synchronized void close() {
    stop();
    if (running) {
      node.stop();
    }
    rows.close();
  }

  long getFileBytes() {
    return rows.getFileBytes();
  }

  ReplicaRows getRows() {
    return rows;
  }
}
