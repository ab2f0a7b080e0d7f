package io.listguard.server.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.proto.RaftRequest;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Leadership} on SOFAJRaft. */
final class RaftLeadership implements Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLeadership.class);

  /** An entry that does not fit an RPC frame could never be replicated, in any term. */
  private static final int MAX_ENTRY_BYTES = 192 << 20;

  private final Replica replica;
  private final RaftNode node;
  private final ReplicaRows rows;
  private final HostContext host;
  private final long term;
  private final EntryBacklog unsyncedEntries = new EntryBacklog();
  private final QuorumPoller poller;
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  /** The state machine completes it, and SOFAJRaft runs it if the outcome is unknown. */
  final class PendingEntry implements Closure {
    final CompletableFuture<Long> appliedIndex = new CompletableFuture<>();

    @Override
    public void run(Status status) {
      resign("an append failed: " + status);
      appliedIndex.completeExceptionally(createError(ErrorCode.OUTCOME_UNKNOWN, "has ended"));
    }
  }

  RaftLeadership(Replica replica, RaftNode node, ReplicaRows rows, HostContext host, long term) {
    this.replica = replica;
    this.node = node;
    this.rows = rows;
    this.host = host;
    this.term = term;
    poller =
        new QuorumPoller(
            host.config().nodeId(),
            replica::getMembers,
            this::hasNoLaterTerm,
            CompletableFuture.delayedExecutor(
                QuorumPoller.INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Runnable::run));
  }

  @Override
  public int getGroupId() {
    return replica.getGroupId();
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public boolean isSendingSnapshot() {
    return replica.isSendingSnapshot();
  }

  @Override
  public ReplicaRows getRows() {
    return rows;
  }

  @Override
  public CompletableFuture<Void> append(RowBatch batch) {
    try {
      byte[] encoded = RowBatchCodec.encode(batch);
      checkArgument(
          encoded.length <= MAX_ENTRY_BYTES,
          "The batch has %s bytes, but the limit is %s",
          encoded.length,
          MAX_ENTRY_BYTES);
      byte[] entry = RowBatchCodec.compressBatch(encoded);
      int byteCount = entry.length;
      return appendEntry(ByteBuffer.wrap(entry))
          .thenAccept(index -> limitUnsyncedBytes(index, byteCount));
    } catch (IllegalArgumentException e) {
      resign(e.toString());
      return CompletableFuture.failedFuture(e);
    }
  }

  /** The followers alone are a quorum, so they can outrun this node's disk. */
  private void limitUnsyncedBytes(long appliedIndex, int byteCount) {
    unsyncedEntries.addEntries(appliedIndex - 1, 1, byteCount);
    if (unsyncedEntries.isFull(host.log().getState(getGroupId()).lastIndex(), appliedIndex)) {
      resign("the log's syncs are behind those of the followers");
    }
  }

  /** Returns the entry's index once it is applied. */
  CompletableFuture<Long> appendEntry(ByteBuffer data) {
    var pending = new PendingEntry();
    if (end.isDone() || !node.submitTask(new Task(data, pending, term))) {
      pending.run(new Status(RaftError.EPERM, "Not the leader"));
    }
    return pending.appliedIndex;
  }

  /**
   * A later leader needs a quorum that has synced its term. So if a quorum reports no later term
   * after this call, none had a leader before it. Followers answer on their network thread.
   */
  @Override
  public CompletableFuture<Void> confirm() {
    if (!isCurrent()) {
      return CompletableFuture.failedFuture(createError(ErrorCode.UNAVAILABLE, "has ended"));
    }
    return poller
        .pollQuorum()
        .thenAccept(
            confirmed -> {
              if (!confirmed) {
                throw createError(ErrorCode.UNAVAILABLE, "has no quorum");
              }
            });
  }

  private CompletableFuture<Boolean> hasNoLaterTerm(int followerId) {
    var request = Peers.newRequest(RaftRequest.Type.GET_TERM, getGroupId());
    return host.peers()
        .call(followerId, request, node.getFallbackTimeout())
        .thenApply(reply -> reply.getTerm() <= term);
  }

  @Override
  public CompletableFuture<Void> confirm(TermReport report) {
    // The version is read on both sides of the members, so that they are those of the report.
    boolean confirmed =
        report.getTerm() <= term
            && report.getTopologyVersion() == host.topology().get().getVersion()
            && replica
                .getMembers()
                .hasQuorum(id -> id == host.config().nodeId() || id == report.getNodeId())
            && report.getTopologyVersion() == host.topology().get().getVersion()
            && isCurrent();
    return confirmed ? CompletableFuture.completedFuture(null) : confirm();
  }

  private boolean isCurrent() {
    return !end.isDone() && replica.getTerm() == term;
  }

  @Override
  public void stepDown() {
    resign("stepDown was called");
  }

  /** Ends this leadership and its term. */
  void resign(String reason) {
    if (!end.isDone()) {
      markEnded(reason);
      host.blockingExecutor().execute(() -> node.leaveTerm(term));
    }
  }

  void markEnded(String reason) {
    if (end.complete(null)) {
      LOG.info("Stopped leading group {} in term {}: {}", getGroupId(), term, reason);
    }
  }

  @Override
  public CompletableFuture<Void> getEnd() {
    return end;
  }

  private RequestException createError(ErrorCode code, String problem) {
    return new RequestException(
        code, "Term %s of group %s %s".formatted(term, getGroupId(), problem));
  }
}
