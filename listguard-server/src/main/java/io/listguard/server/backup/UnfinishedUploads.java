package io.listguard.server.backup;

import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.UploadPage.PendingUpload;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Ends the multipart uploads of a cluster that has stopped, because a store can apply a slowly sent
 * completion after its deadline. An upload does not show who started it, so one counts as that
 * cluster's only at a staging key, or at the key of a file that was waiting for its copy.
 */
record UnfinishedUploads(BackupConnection connection, Takeover takeover) {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  interface KeySelector {
    /** Returns those of {@code keys} to which a copy was pending. */
    Set<String> selectPendingKeys(Set<String> keys) throws IOException;
  }

  /** Returns once the store shows what the ended uploads did. */
  void endUploads(KeySelector selector) throws IOException {
    List<PendingUpload> uploads = listUploads();
    if (uploads.isEmpty() && !takeover.getUnboundedCompletions()) {
      return;
    }
    Set<String> pendingKeys =
        selector.selectPendingKeys(
            uploads.stream().map(pending -> pending.upload().key()).collect(Collectors.toSet()));
    List<PendingUpload> others = new ArrayList<>();
    for (PendingUpload pending : uploads) {
      String key = pending.upload().key();
      if (key.startsWith(BackupSupport.STAGING_PREFIX) || pendingKeys.contains(key)) {
        connection.callStore(store -> store.abortUpload(pending.upload(), null));
      } else {
        others.add(pending);
      }
    }
    if (takeover.getUnboundedCompletions()) {
      awaitExpiry(others);
    } else if (others.size() == uploads.size()) {
      return;
    }
    connection.sleep(Duration.ofMillis(takeover.getSettleMillis()));
  }

  /** Waits until each of {@code uploads} has ended, or is too old for a signed completion. */
  private void awaitExpiry(List<PendingUpload> uploads) throws IOException {
    while (!uploads.isEmpty()) {
      Instant oldest =
          connection.callStore(ObjectStore::readClock).minus(ObjectStore.MAX_DEADLINE_DISTANCE);
      uploads.removeIf(pending -> pending.initiated().isBefore(oldest));
      Optional<PendingUpload> newest =
          uploads.stream().max(Comparator.comparing(PendingUpload::initiated));
      if (newest.isPresent()) {
        connection.reportProgress(
            "The old cluster may complete the multipart upload to '%s' until %s. Abort it to end this wait"
                .formatted(
                    newest.get().upload().key(),
                    newest.get().initiated().plus(ObjectStore.MAX_DEADLINE_DISTANCE)));
        connection.sleep(POLL_INTERVAL);
        uploads.retainAll(Set.copyOf(listUploads()));
      }
    }
  }

  private List<PendingUpload> listUploads() throws IOException {
    List<PendingUpload> uploads = new ArrayList<>();
    MultipartUpload next = null;
    do {
      MultipartUpload startAfter = next;
      UploadPage page = connection.callStore(store -> store.listUploads("", startAfter));
      uploads.addAll(page.uploads());
      next = page.nextStartAfter();
    } while (next != null);
    return uploads;
  }
}
