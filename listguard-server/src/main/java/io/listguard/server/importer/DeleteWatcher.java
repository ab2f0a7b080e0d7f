package io.listguard.server.importer;

import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.DeleteWatch;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.proto.Slot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Removes a file that {@link EarlierWriteImporter} has added, at the first scan at which the store
 * shows that its direct writer had deleted it.
 *
 * <p>Invariant: the object is over a lag bound old, so its absence from LIST and HEAD is a delete.
 * A file that a client has changed or renamed is not watched.
 */
public record DeleteWatcher(DirectChanges directChanges) {
  /** Returns a task that stays due during the watch, and then checks the file as an import does. */
  static SlotTask createTask(WorkRecorder recorder, Entry file, long pathToken) {
    ReconcilerConfig config = recorder.config();
    Duration duration = config.getVisibilityDelay().plus(config.getScanInterval().multipliedBy(2));
    return recorder
        .createSlotTask(Duration.ZERO)
        .setSuspectVersion(DirectChanges.UNCHECKED_VERSION)
        .setDeleteWatch(
            DeleteWatch.newBuilder()
                .setEndTimestamp(recorder.getDueTimestamp(duration))
                .setEntry(file.toByteString())
                .setPathToken(pathToken))
        .build();
  }

  public static boolean isWatched(DirectoryView view, PendingSlot pending) {
    DeleteWatch watch = pending.task().getDeleteWatch();
    return view.timestamp() < watch.getEndTimestamp()
        && view.directory().pathToken() == watch.getPathToken()
        && view.getSlot(pending.name()).getEntry().toByteString().equals(watch.getEntry());
  }

  /** Checks the objects of {@code files}, for each of which {@link #isWatched} holds. */
  public CompletableFuture<Void> checkFiles(
      DirectoryView view, List<PendingSlot> files, ChangeBatch changes) {
    StoreProbe probe = directChanges.probe();
    Function<PendingSlot, String> getKey =
        file -> view.getSlot(file.name()).getEntry().getFile().getObjectKey();
    return Futures.runAll(
        Multimaps.index(files, file -> ReconcilerKeys.getParentPrefix(getKey.apply(file)))
            .asMap()
            .entrySet(),
        siblings -> {
          List<String> keys = siblings.getValue().stream().map(getKey).toList();
          return probe
              .observeKeys(siblings.getKey(), keys)
              .thenCompose(listed -> probe.addUnlisted(listed, keys))
              .thenAccept(
                  observation ->
                      siblings
                          .getValue()
                          .forEach(
                              file ->
                                  removeIfDeleted(
                                      view,
                                      file,
                                      observation.objects().get(getKey.apply(file)),
                                      changes)));
        });
  }

  private void removeIfDeleted(
      DirectoryView view,
      PendingSlot pending,
      @Nullable ObjectSummary object,
      ChangeBatch changes) {
    Slot slot = view.getSlot(pending.name());
    FileEntry file = slot.getEntry().getFile();
    // A file that followed its directory has no copy, and no claim to a write after that rename.
    if (object == null
        || (file.getRenameEpochSecond() != 0
            && object.lastModified().getEpochSecond() > file.getRenameEpochSecond())) {
      changes.add(
          pending.row(),
          transaction -> {
            pending.row().delete(transaction);
            view.requireUnchanged(transaction, pending.name());
            directChanges.applyChange(transaction, view, pending.name(), /* object= */ null);
          });
    }
  }
}
