package io.listguard.server.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.SnapshotMember;
import io.listguard.protocol.wire.SnapshotPage;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Restores each snapshot for all of whose files the new index has an entry with the same length and
 * ETag: at the file's object key in the backup, at its path, or among the retained objects.
 */
final class SnapshotRestore {
  private record Content(long length, String etag) {}

  private final BackupConnection connection;
  private final Map<Long, TreeSnapshot> snapshotsByGeneration = new TreeMap<>();
  private final Map<Content, String> retainedKeysByContent = new ConcurrentHashMap<>();
  private final SetMultimap<String, Long> generationsByItemName = HashMultimap.create();
  private final Set<Long> lostGenerations = new HashSet<>();

  SnapshotRestore(BackupConnection connection) {
    this.connection = connection;
  }

  /** Must precede the other calls. */
  void addSnapshot(TreeSnapshot snapshot) {
    snapshotsByGeneration.put(snapshot.getGeneration(), snapshot);
  }

  boolean hasSnapshots() {
    return !snapshotsByGeneration.isEmpty();
  }

  void addRetainedObject(ObjectSummary object) {
    if (hasSnapshots()) {
      retainedKeysByContent.putIfAbsent(new Content(object.size(), object.etag()), object.key());
    }
  }

  /** Pages must be restored one at a time, because snapshots share their files. */
  void restorePage(SnapshotPage backedUp) throws IOException {
    long generation = backedUp.getSnapshot().getGeneration();
    if (!snapshotsByGeneration.containsKey(generation) || lostGenerations.contains(generation)) {
      return;
    }
    SnapshotPage.Builder page =
        backedUp.toBuilder().addAllRestoredGenerations(snapshotsByGeneration.keySet());
    for (SnapshotMember.Builder member : page.getMembersBuilderList()) {
      FileEntry file = member.getEntry().getFile();
      if (file.getLength() > 0) {
        Stream.of(
                file.getObjectKey(),
                page.getPrefix() + member.getName(),
                retainedKeysByContent.get(
                    new Content(file.getLength(), StoreView.getObjectEtag(file))),
                retainedKeysByContent.get(new Content(file.getLength(), file.getEtag())))
            .filter(key -> key != null && StagingKeys.isNaturalKey(key))
            .distinct()
            .forEach(key -> member.addCandidatePaths("/" + key));
      }
    }
    SnapshotPage result =
        connection
            .sendRequest(BackupRequest.newBuilder().setWriteSnapshotPage(page))
            .getSnapshotPage();
    if (!result.hasSnapshot()) {
      lostGenerations.add(generation);
    }
    for (SnapshotMember member : result.getMembersList()) {
      NamespacePath path = NamespacePath.parseInternal(member.getCandidatePaths(0));
      if (path.startsWith(NamespacePath.HISTORY)) {
        generationsByItemName.put(
            path.getNames().get(NamespacePath.HISTORY.getNames().size()), generation);
      }
    }
  }

  /** Returns the snapshots that have a file in the removal {@code itemName}. */
  Set<Long> getGenerations(String itemName) {
    return generationsByItemName.get(itemName);
  }

  List<TreeSnapshot> listSnapshots(boolean lost) {
    return snapshotsByGeneration.values().stream()
        .filter(snapshot -> lostGenerations.contains(snapshot.getGeneration()) == lost)
        .toList();
  }
}
