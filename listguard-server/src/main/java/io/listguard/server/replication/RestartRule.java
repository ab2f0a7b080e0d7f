package io.listguard.server.replication;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Comparators;
import io.listguard.server.replication.log.GroupState;
import io.listguard.server.replication.log.HighWaterMark;
import io.listguard.server.replication.log.LogRecord;
import io.listguard.server.replication.log.SharedLog;
import io.listguard.server.replication.proto.ReplicaState;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Protects a group from a replica that restarts with an empty or old disk.
 *
 * <p>Invariant: the replica never contradicts a vote or an acknowledgement that it has forgotten.
 * Each went to another member, which had synced that term and still reports that entry or a later
 * one. So, unless the {@link HighWaterMark} proves that the disk is current, the replica waits for
 * the state of every other member. It then treats the highest term as voted in, and the latest
 * entry as its own in elections until its log has caught up.
 */
final class RestartRule {
  private final SharedLog log;
  private final HighWaterMark mark;
  private final int groupId;
  private final int nodeId;
  private volatile @Nullable LogId requiredEntry;

  RestartRule(HostContext host, int groupId) {
    this.log = host.log();
    this.mark = host.mark();
    this.groupId = groupId;
    this.nodeId = host.config().nodeId();
    this.requiredEntry = mark.isCurrent(groupId) ? new LogId() : null;
  }

  static LogId getLastEntry(ReplicaState state) {
    return new LogId(state.getLastIndex(), state.getLastTerm());
  }

  /** While this is true, the replica must answer nothing but state queries. */
  boolean needsStates() {
    return requiredEntry == null;
  }

  /** Takes the states of the other members, all requested after this process started. */
  void acceptStates(Collection<ReplicaState> states) {
    long highestTerm = log.getState(groupId).term();
    var latestEntry = new LogId();
    for (ReplicaState state : states) {
      highestTerm = Math.max(highestTerm, state.getTerm());
      latestEntry = Comparators.max(latestEntry, getLastEntry(state));
    }
    log.write(List.of(LogRecord.ofVote(groupId, highestTerm, nodeId)));
    requiredEntry = latestEntry;
  }

  /** Returns whether the replica may vote for a candidate whose log ends at {@code lastEntry}. */
  boolean permitsCandidate(LogId lastEntry) {
    LogId required = requiredEntry;
    return mark.isCurrent(groupId) || (required != null && lastEntry.compareTo(required) >= 0);
  }

  /** Returns whether the log has caught up, and records that in the mark. */
  boolean checkRecovered() {
    if (!mark.isCurrent(groupId) && permitsCandidate(getLastSyncedEntry())) {
      mark.setCurrent(groupId);
    }
    return mark.isCurrent(groupId);
  }

  /** Lifts the rule on an operator's statement that the disk is current. */
  void confirmDisk() {
    mark.setCurrent(groupId);
    requiredEntry = new LogId();
  }

  LogId getLastSyncedEntry() {
    GroupState state = log.getState(groupId);
    return new LogId(state.lastIndex(), state.lastTerm());
  }
}
