package io.listguard.client;

import com.google.protobuf.ByteString;
import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RetryPolicy;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.RetentionRule;
import io.listguard.protocol.wire.SnapshotCreation;
import io.listguard.protocol.wire.TreeSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Retention, undelete and snapshots. A snapshot is read with the ordinary calls, at {@code
 * PATH/.snapshot/NAME}. Calls fail as those of {@link ListGuardClient} do.
 */
public final class HistoryClient {
  /**
   * What an undelete has done. A directory counts as one entry.
   *
   * @param skippedCount the entries that stay removed, because their directory returned with a
   *     later version at their path
   * @param renamedCount those that stay removed although they existed at the given time, because a
   *     rename gave them their paths after it
   */
  public record UndeleteResult(int undeletedCount, int skippedCount, int renamedCount) {}

  private final RequestSender sender;
  private final NamespaceClient namespace;

  HistoryClient(RequestSender sender, NamespaceClient namespace) {
    this.sender = sender;
    this.namespace = namespace;
  }

  /**
   * Keeps what is deleted or replaced at and under the directory {@code path} for {@code keep},
   * including what is already retained. Zero ends that. Needs the admin right on {@code path}.
   */
  public void setRetention(String path, Duration keep) throws ListGuardException {
    Calls.awaitMutation(setRetentionAsync(path, keep));
  }

  public CompletableFuture<Void> setRetentionAsync(String path, Duration keep) {
    return sendChange(HistoryRequest.newBuilder().setPath(path).setSetKeepSeconds(toSeconds(keep)));
  }

  /** Rounds away from zero, which has a meaning of its own. */
  private static long toSeconds(Duration duration) {
    return duration.getSeconds() + (duration.isNegative() || duration.getNano() == 0 ? 0 : 1);
  }

  /**
   * Freezes the tree at {@code path}. Needs the admin right on {@code path}.
   *
   * @param lifetime after which the snapshot is deleted, or zero to keep it
   */
  public void createSnapshot(String path, String name, Duration lifetime)
      throws ListGuardException {
    Calls.awaitMutation(createSnapshotAsync(path, name, lifetime));
  }

  public CompletableFuture<Void> createSnapshotAsync(String path, String name, Duration lifetime) {
    return sendChange(
        HistoryRequest.newBuilder()
            .setPath(path)
            .setCreateSnapshot(
                SnapshotCreation.newBuilder()
                    .setName(name)
                    .setLifetimeSeconds(toSeconds(lifetime))));
  }

  public void deleteSnapshot(String path, String name) throws ListGuardException {
    Calls.awaitMutation(deleteSnapshotAsync(path, name));
  }

  public CompletableFuture<Void> deleteSnapshotAsync(String path, String name) {
    return sendChange(HistoryRequest.newBuilder().setPath(path).setDeleteSnapshot(name));
  }

  /** Returns the snapshots of the paths at and under {@code path}, oldest first. */
  public List<TreeSnapshot> listSnapshots(String path) throws ListGuardException {
    return Calls.awaitRead(listSnapshotsAsync(path));
  }

  public CompletableFuture<List<TreeSnapshot>> listSnapshotsAsync(String path) {
    return sendRead(HistoryRequest.newBuilder().setPath(path).setListRules(true))
        .thenApply(HistoryResponse::getSnapshotsList);
  }

  /** Returns the rules at and under {@code path}, and the one that it inherits. */
  public List<RetentionRule> listRetentionRules(String path) throws ListGuardException {
    return Calls.awaitRead(listRetentionRulesAsync(path));
  }

  public CompletableFuture<List<RetentionRule>> listRetentionRulesAsync(String path) {
    return sendRead(HistoryRequest.newBuilder().setPath(path).setListRules(true))
        .thenApply(HistoryResponse::getRetentionRulesList);
  }

  /** Passes the retained removals at and under {@code path} to {@code visitor}, sorted by path. */
  public void visitRemovals(String path, Consumer<RemovedItem> visitor) throws ListGuardException {
    ByteString cursor = ByteString.EMPTY;
    do {
      HistoryResponse page = Calls.awaitRead(listRemovalsAsync(path, cursor));
      page.getRemovalsList().forEach(visitor);
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());
  }

  /** Returns one page of removals. {@code cursor} is empty, or the last page's next cursor. */
  public CompletableFuture<HistoryResponse> listRemovalsAsync(String path, ByteString cursor) {
    return sendRead(HistoryRequest.newBuilder().setPath(path).setListRemovals(cursor));
  }

  /**
   * Atomically moves what was last removed from {@code path} to {@code destination}, or with {@code
   * asOf} everything that has been removed from a path at or under {@code path} that it had then.
   * Fails with {@code ALREADY_EXISTS} instead of replacing anything.
   */
  public UndeleteResult undelete(String path, String destination, @Nullable Instant asOf)
      throws ListGuardException {
    return Calls.awaitMutation(undeleteAsync(path, destination, asOf));
  }

  public CompletableFuture<UndeleteResult> undeleteAsync(
      String path, String destination, @Nullable Instant asOf) {
    return Calls.start(
        () ->
            namespace
                .apply(Mutation.undelete(path, destination, asOf), /* createParents= */ false)
                .thenApply(
                    response ->
                        new UndeleteResult(
                            response.getMutation().getUndeletedCount(),
                            response.getMutation().getSkippedCount(),
                            response.getMutation().getRenamedCount())));
  }

  private CompletableFuture<Void> sendChange(HistoryRequest.Builder change) {
    change.setChangeToken(sender.getScheduler().getRandom().nextLong());
    return Calls.start(
        () -> send(change, RetryPolicy.forLongMutation(sender.createDeadline())).thenRun(() -> {}));
  }

  private CompletableFuture<HistoryResponse> sendRead(HistoryRequest.Builder request) {
    return Calls.start(() -> send(request, RetryPolicy.forRead(sender.createDeadline())));
  }

  private CompletableFuture<HistoryResponse> send(
      HistoryRequest.Builder request, RetryPolicy policy) {
    return sender
        .send(
            Request.newBuilder().setOverlay(OverlayRequest.newBuilder().setHistory(request)),
            policy)
        .thenApply(reply -> reply.message().getOverlay().getHistory());
  }
}
