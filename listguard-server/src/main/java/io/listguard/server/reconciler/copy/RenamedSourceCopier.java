package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.ownership.BucketOwnership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Copies another producer's object to a staging key before the rename of its file is answered. The
 * copy to the new key comes a lag bound later, and the producer may have reused the old key by
 * then.
 */
public record RenamedSourceCopier(
    WorkRecorder recorder,
    DirectoryViewReader views,
    BucketOwnership ownership,
    ReconcilerMonitor monitor,
    ClaimSender sender) {
  /** See {@link io.listguard.server.namespace.NamespaceListener#finishRenames}. */
  public CompletableFuture<Void> copySources(List<Rename> renames, Duration timeout) {
    if (timeout.isNegative() || !ownership.isConfirmed() || !ownership.isRecentlyVerified()) {
      return completedFuture(null);
    }
    Map<Long, Set<String>> namesByDirectory = new LinkedHashMap<>();
    for (Rename rename : renames) {
      Target destination = rename.getDestination();
      namesByDirectory
          .computeIfAbsent(
              destination.getParent().getDirectoryId(), unused -> new LinkedHashSet<>())
          .add(NamespacePath.parse(destination.getPath()).getName());
    }
    var reply = new CompletableFuture<Void>();
    Scheduler.Timer timer =
        recorder.scheduler().scheduleTimeout(timeout, () -> reply.complete(null));
    Futures.forward(
        Futures.runAll(
                namesByDirectory.entrySet(),
                siblings ->
                    views
                        .readDirectory(siblings.getKey(), siblings.getValue())
                        .thenComposeAsync(
                            view -> view.map(this::copySiblings).orElse(completedFuture(null)),
                            recorder.scheduler()))
            .exceptionally(monitor::reportFailure)
            .thenRun(timer::cancel),
        reply);
    return reply;
  }

  private CompletableFuture<Void> copySiblings(DirectoryView view) {
    var stagingKeys = new StagingKeys(recorder.config().incarnation());
    List<List<ClaimAttempt>> attempts = new ArrayList<>();
    view.slots()
        .forEach(
            (name, slot) -> {
              Entry entry = slot.getEntry();
              if (DirectoryView.needsCopy(entry, view.prefix() + name)
                  && StagingKeys.isNaturalKey(entry.getFile().getObjectKey())
                  && entry.getFile().getCopyEpochSecond() == 0) {
                String key =
                    stagingKeys.createUnleasedKey(
                        CopyOrigin.ofFile(entry), recorder.scheduler().getRandom());
                ClaimAttempt attempt =
                    sender.createWrite(
                        view, name, key, transaction -> view.requireUnchanged(transaction, name));
                Claim.Builder claim = attempt.claim().toBuilder();
                claim.getWriteBuilder().setFallback(true);
                attempts.add(
                    List.of(
                        new ClaimAttempt(key, claim.build(), attempt.source(), attempt.change())));
              }
            });
    return sender.runAttempts(attempts).thenRun(() -> {});
  }
}
