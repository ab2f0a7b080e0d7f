package io.listguard.server.backup;

import com.google.common.base.Utf8;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.SnapshotMember;
import io.listguard.protocol.wire.SnapshotPage;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Restores each snapshot for all of whose files the new index has an entry with the same length and
 * ETag: at the file's object key in the backup, at its path, among the retained objects, or among
 * the files whose copies were pending. The caller retains a copy of any other file.
 */
final class SnapshotRestore {
  record Content(long length, String etag) {}

  private record TrackedContent(String trackedPath, Content content) {}

  private final BackupConnection connection;
  private final Map<Long, TreeSnapshot> snapshotsByGeneration = new TreeMap<>();
  private final Map<Content, String> retainedKeysByContent = new ConcurrentHashMap<>();
  private final Map<TrackedContent, String> pendingKeysByContent = new HashMap<>();
  private final SetMultimap<String, Long> generationsByItemName = HashMultimap.create();
  private final Set<Long> lostGenerations = new HashSet<>();
  private final Map<List<Content>, Entry> missingFilesByContents = new LinkedHashMap<>();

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

  /** {@code key} is the natural key of the retained entry of {@code file}. */
  void addRetainedFile(String key, FileEntry file) {
    if (hasSnapshots() && Utf8.encodedLength(key) <= ObjectStore.MAX_KEY_BYTES) {
      retainedKeysByContent.putIfAbsent(new Content(file.getLength(), file.getEtag()), key);
    }
  }

  /** Indexes the files under tracked paths whose copies were pending in the backup {@code file}. */
  void addPendingFiles(Path file) throws IOException {
    Set<String> trackedPaths = new HashSet<>();
    snapshotsByGeneration
        .values()
        .forEach(snapshot -> trackedPaths.addAll(snapshot.getTrackedPathsList()));
    PendingFiles.visitFiles(
        file,
        (key, pending) -> {
          // A rename of an ancestor can exceed the limit, and such a path is no valid candidate.
          if (Utf8.encodedLength(key) > ObjectStore.MAX_KEY_BYTES) {
            return;
          }
          var content = new Content(pending.getLength(), pending.getEtag());
          String path = "/" + key + "/";
          for (int end = 0; end >= 0; end = path.indexOf('/', end + 1)) {
            String ancestor = path.substring(0, Math.max(1, end));
            if (trackedPaths.contains(ancestor)) {
              pendingKeysByContent.putIfAbsent(new TrackedContent(ancestor, content), key);
            }
          }
        });
  }

  static List<Content> listContents(FileEntry file) {
    return List.of(
        new Content(file.getLength(), StoreView.getObjectEtag(file)),
        new Content(file.getLength(), file.getEtag()));
  }

  private List<String> listCandidateKeys(TreeSnapshot snapshot, String formerKey, FileEntry file) {
    List<String> keys = new ArrayList<>(List.of(file.getObjectKey(), formerKey));
    if (file.getLength() == 0) {
      return keys;
    }
    for (Content content : listContents(file)) {
      Optional.ofNullable(retainedKeysByContent.get(content)).ifPresent(keys::add);
      for (String trackedPath : snapshot.getTrackedPathsList()) {
        Optional.ofNullable(pendingKeysByContent.get(new TrackedContent(trackedPath, content)))
            .ifPresent(keys::add);
      }
    }
    return keys;
  }

  /**
   * Restores the snapshots in the backup {@code file}, and returns one file for each content that
   * has no entry. A later call restores the snapshots that lacked such a file again.
   */
  @CanIgnoreReturnValue
  List<Entry> restoreSnapshots(Path file) throws IOException {
    Set<Long> generations =
        Set.copyOf(lostGenerations.isEmpty() ? snapshotsByGeneration.keySet() : lostGenerations);
    lostGenerations.clear();
    missingFilesByContents.clear();
    BackupReader.readFile(
        file,
        page -> {
          if (generations.contains(
              page.getRows().getSnapshotPage().getSnapshot().getGeneration())) {
            restorePage(page.getRows().getSnapshotPage());
          }
        });
    return List.copyOf(missingFilesByContents.values());
  }

  /** Pages must be restored one at a time, because snapshots share their files. */
  private void restorePage(SnapshotPage backedUp) throws IOException {
    long generation = backedUp.getSnapshot().getGeneration();

    SnapshotPage.Builder page =
        backedUp.toBuilder().addAllRestoredGenerations(snapshotsByGeneration.keySet());
    for (SnapshotMember.Builder member : page.getMembersBuilderList()) {
      FileEntry file = member.getEntry().getFile();
      // An empty file needs an object only for the attributes that its entry lacks.
      if (file.getLength() > 0 || (member.getEntry().hasFile() && !file.getHasAllAttributes())) {
        listCandidateKeys(page.getSnapshot(), page.getPrefix() + member.getName(), file).stream()
            .filter(StagingKeys::isNaturalKey)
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
      result
          .getMembersList()
          .forEach(
              member ->
                  missingFilesByContents.putIfAbsent(
                      listContents(member.getEntry().getFile()), member.getEntry()));
      return;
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
