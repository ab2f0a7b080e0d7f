package io.listguard.server.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.RestoreOutcome;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.protocol.wire.SubtreeRestore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares the subtrees of one segment with the bucket, by the rules of {@link DirectoryRestore},
 * and writes them.
 *
 * <p>Invariant: it writes nothing, and leaves the segment to the command, if the decision of any
 * name depends on a directory outside the segment, or if the bucket has far more objects there.
 */
final class SubtreeSegmentRestore {
  private static final int MAX_LISTED_KEY_COUNT = 2 * BackupWorker.MAX_SEGMENT_ENTRY_COUNT;

  private final BackupConnection connection;
  private final SubtreeRestore task;
  private final RestoreOutcome.Builder outcome = RestoreOutcome.newBuilder();
  private final BucketContents bucket;
  private final BufferedTree tree;

  /** Parents precede their subdirectories. */
  private final List<DirectoryRestore> compared = new ArrayList<>();

  SubtreeSegmentRestore(BackupConnection connection, SubtreeRestore task) {
    this.connection = connection;
    this.task = task;
    ListMultimap<String, RetainedKey> retained =
        Multimaps.index(task.getRetainedKeysList(), RetainedKey::getKey);
    bucket = new BucketContents(connection, task.getHeader(), retained::get, MAX_LISTED_KEY_COUNT);
    tree = new BufferedTree(connection, task.getAncestorsCount());
  }

  RestoreOutcome restore() throws IOException {
    var copier = new StagingCopier(connection, DryRunConnection.TAKEOVER, /* dryRun= */ true);
    DirectoryRestore parent =
        DirectoryRestore.openRoot(RestoredDirectory.openRoot(tree, copier), bucket, this::report);
    for (BackupSlot ancestor : task.getAncestorsList()) {
      parent = parent.addBackedUpSubdirectory(ancestor);
    }
    List<DirectoryRestore> tops =
        task.getTopDirectoriesList().stream().map(parent::addBackedUpSubdirectory).toList();
    for (DirectoryRestore top : tops) {
      Optional.ofNullable(task.getLegacyMarkersByNameMap().get(top.getSlot().getName()))
          .ifPresent(marker -> top.addMarker(BucketContents.toSummary(marker)));
    }
    readDirectories(connection, task.getSegment(), tops);
    try {
      compareSiblings(tops);
    } catch (BucketContents.KeyLimitException e) {
      return RestoreOutcome.newBuilder().setDeclined(true).build();
    }
    if (compared.stream().anyMatch(DirectoryRestore::dependsOnOtherDirectories)) {
      return RestoreOutcome.newBuilder().setDeclined(true).build();
    }
    for (DirectoryRestore directory : Lists.reverse(compared)) {
      directory.finishDirectory();
    }
    tree.writeTree();
    tops.stream()
        .filter(top -> top.getTarget().isCreated())
        .forEach(top -> outcome.addCreatedNames(top.getSlot().getName()));
    bucket.getUnreferenced().stream()
        .map(BucketContents::toMessage)
        .forEach(outcome::addUnreferencedObjects);
    return outcome
        .setHasLostFile(parent.getTarget().hasLostFile())
        .setDirectoryCount(compared.size())
        .build();
  }

  /** Adds the segment's pages to {@code tops}, and returns all its directories. */
  @CanIgnoreReturnValue
  static Collection<DirectoryRestore> readDirectories(
      BackupConnection connection, BackupSegment segment, List<DirectoryRestore> tops)
      throws IOException {
    Map<Long, DirectoryRestore> directories = new LinkedHashMap<>();
    tops.forEach(top -> directories.put(SubtreeSegmentWriter.getDirectoryId(top.getSlot()), top));
    new SegmentStore(connection)
        .readPages(
            segment,
            page -> {
              DirectoryRestore directory = directories.get(page.getDirectoryId());
              if (directory == null) {
                throw new IOException("A segment has no entry for " + page.getDirectoryId());
              }
              directory.addPage(page, directories::put);
            });
    return directories.values();
  }

  /** A run of small subtrees takes one flat listing, and each other directory a delimited one. */
  private void compareSiblings(Collection<DirectoryRestore> siblings) throws IOException {
    List<String> smallPrefixes =
        siblings.stream()
            .filter(directory -> directory.countEntries() < ObjectStore.MAX_KEYS_PER_REQUEST)
            .map(directory -> directory.getTarget().getPrefix())
            .filter(prefix -> !bucket.isPrefetched(prefix))
            .toList();
    bucket.prefetchSubtrees(smallPrefixes);
    for (DirectoryRestore directory : siblings) {
      // The new subdirectories are among those that follow.
      var unused = directory.compareWithBucket();
      compared.add(directory);
      compareSiblings(directory.getSubdirectories());
    }
  }

  private void report(Difference difference) {
    outcome
        .addDifferencesBuilder()
        .setKind(difference.kind().name())
        .setPath(difference.path())
        .setObjectKey(difference.objectKey());
  }
}
