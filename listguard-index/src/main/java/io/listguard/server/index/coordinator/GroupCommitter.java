package io.listguard.server.index.coordinator;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.Coalescer;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.Waiter;
import io.listguard.server.index.proto.Commit;
import io.listguard.server.index.proto.Update;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lets small, concurrent and independent transactions share one commit. One in two phases costs two
 * log entries in each partition and one in the sequencer, whatever it holds.
 *
 * <p>Invariant: a member is sent again only after its group has failed without any effect. So each
 * has the outcome that it could have had alone.
 */
final class GroupCommitter {
  /** A group that has failed is retried in this many parts. */
  private static final int RETRY_PART_COUNT = 8;

  /** With a fixed delay, an overloaded node has hundreds of small commits in flight. */
  private static final Duration MAX_GROWN_DELAY = Duration.ofMillis(100);

  /**
   * On a node with many callers, a commit counts as in flight for this long. Groups would otherwise
   * shrink as commits get faster, until their messages had used the gain.
   */
  private static final Duration MIN_BUSY_COMMIT_DURATION = Duration.ofMillis(30);

  /**
   * Commits, and fails as {@link Transaction#commit} does. A conflict of a group is reported only
   * after the release of its locks, which its parts would otherwise meet.
   */
  interface Sender {
    CompletableFuture<Long> sendCommit(
        Map<Integer, Update> updates, Commit.Builder commit, boolean isGroup);
  }

  private record Member(Map<Integer, Update> updates, Commit.Builder commit, Waiter<Long> waiter) {}

  private final Scheduler scheduler;
  private final Sender sender;
  private final Coalescer<Member> coalescer;

  /** See {@link Coalescer} for {@code undelayedCommitCount} and {@code maxDelay}. */
  GroupCommitter(Scheduler scheduler, int undelayedCommitCount, Duration maxDelay, Sender sender) {
    this.scheduler = scheduler;
    this.sender = sender;
    coalescer =
        new Coalescer<>(
            scheduler,
            undelayedCommitCount,
            maxDelay,
            (int) MAX_GROWN_DELAY.dividedBy(maxDelay),
            this::commitMembers);
  }

  CompletableFuture<Long> commit(Map<Integer, Update> updates, Commit.Builder commit) {
    var member = new Member(updates, commit, Waiter.createForCaller(scheduler));
    coalescer.add(member);
    return member.waiter.result();
  }

  private CompletableFuture<Void> commitMembers(List<Member> members) {
    CompletableFuture<Void> ended =
        members.size() == 1
            ? commitGroup(members)
            : Futures.runAll(splitIntoGroups(members), this::commitGroup);
    return scheduler.hasManyCallers()
        ? CompletableFuture.allOf(ended, scheduler.sleep(MIN_BUSY_COMMIT_DURATION))
        : ended;
  }

  /** A member that overlaps an earlier one commits alone, and the partitions order the two. */
  private static List<List<Member>> splitIntoGroups(List<Member> members) {
    List<Member> current = new ArrayList<>();
    List<List<Member>> groups = new ArrayList<>(List.of(current));
    var group = new TransactionGroup();
    for (Member member : members) {
      var footprint = TransactionGroup.Footprint.of(member.updates, member.commit);
      if (!group.hasCapacityFor(footprint)) {
        group = new TransactionGroup();
        current = new ArrayList<>();
        groups.add(current);
      }
      if (group.tryAdd(footprint)) {
        current.add(member);
      } else {
        groups.add(List.of(member));
      }
    }
    return groups;
  }

  private CompletableFuture<Void> commitGroup(List<Member> group) {
    List<Waiter<Long>> waiters = Lists.transform(group, Member::waiter);
    return Futures.call(() -> sendGroup(group))
        .thenAccept(
            timestamp -> Waiter.completeAll(waiters, (result, i) -> result.complete(timestamp)))
        .exceptionallyCompose(
            wrapped -> {
              Throwable failure = Futures.unwrap(wrapped);
              if (group.size() > 1 && isNotApplied(failure)) {
                int partSize = IntMath.divide(group.size(), RETRY_PART_COUNT, RoundingMode.CEILING);
                return Futures.runAll(Lists.partition(group, partSize), this::commitGroup);
              }
              Waiter.completeAll(waiters, (result, i) -> result.completeExceptionally(failure));
              return CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Long> sendGroup(List<Member> group) {
    if (group.size() == 1) {
      return sender.sendCommit(group.get(0).updates, group.get(0).commit, /* isGroup= */ false);
    }
    Map<Integer, Update.Builder> builders = new TreeMap<>();
    var commit = Commit.newBuilder();
    for (Member member : group) {
      member.updates.forEach(
          (partition, update) ->
              builders.computeIfAbsent(partition, unused -> Update.newBuilder()).mergeFrom(update));
      commit.mergeFrom(member.commit.build());
    }
    Map<Integer, Update> updates = new TreeMap<>();
    builders.forEach((partition, builder) -> updates.put(partition, builder.build()));
    return sender.sendCommit(updates, commit, /* isGroup= */ true);
  }

  /**
   * Returns whether {@code failure} may concern only some members, and shows that none committed.
   */
  private static boolean isNotApplied(Throwable failure) {
    return failure instanceof ConflictException
        || (failure instanceof RequestException refusal
            && refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN);
  }
}
