package io.listguard.server.backup;

import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Finds the bytes of the snapshots' files that were renamed or moved to a staging key after the
 * backup. Such an object is one that the restore has reported or left unreferenced, is retained, or
 * lies under a prefix that stays merged.
 */
final class MovedObjectFinder {
  private final BucketContents bucket;
  private final Set<String> changedPrefixes = new ConcurrentSkipListSet<>();

  MovedObjectFinder(BucketContents bucket) {
    this.bucket = bucket;
  }

  /** Must get every difference of the restore. Thread-safe. */
  void addDifference(Difference difference) {
    if (!difference.objectKey().isEmpty()
        && (difference.kind() == Difference.Kind.ADDED
            || difference.kind() == Difference.Kind.REPLACED)) {
      changedPrefixes.add(ReconcilerKeys.getParentPrefix(difference.objectKey()));
    }
  }

  /** Returns an object with the bytes of each of {@code files} for which the bucket has one. */
  Map<Entry, ObjectSummary> findObjects(List<Entry> files) throws IOException {
    var search = new Search(files);
    bucket.getUnreferenced().forEach(search::examineObject);
    List<ListRequest> requests = new ArrayList<>();
    requests.add(ListRequest.ofPrefix(BackupSupport.STAGING_PREFIX));
    changedPrefixes.forEach(prefix -> requests.add(ListRequest.ofDirectory(prefix)));
    bucket.getUncomparedPrefixes().forEach(prefix -> requests.add(ListRequest.ofPrefix(prefix)));
    requests.add(ListRequest.ofPrefix(NamespacePath.HISTORY.toPrefix()));
    for (ListRequest request : requests) {
      if (!search.isComplete()) {
        bucket.visitPages(
            request,
            page -> {
              page.objects().forEach(search::examineObject);
              return !search.isComplete();
            });
      }
    }
    search.examineStamps();
    return search.objectsByFile;
  }

  private final class Search {
    private final List<Entry> files;
    private final Map<SnapshotRestore.Content, Entry> filesByContent = new HashMap<>();
    private final Set<Long> lengths = new HashSet<>();
    private final List<ObjectSummary> otherObjects = new ArrayList<>();
    private final Map<Entry, ObjectSummary> objectsByFile = new LinkedHashMap<>();

    /** No two of {@code files} may have the same ETags. */
    Search(List<Entry> files) {
      this.files = files;
      for (Entry file : files) {
        SnapshotRestore.listContents(file.getFile())
            .forEach(content -> filesByContent.put(content, file));
        lengths.add(file.getFile().getLength());
      }
    }

    boolean isComplete() {
      return objectsByFile.size() == files.size();
    }

    void examineObject(ObjectSummary object) {
      Entry file = filesByContent.get(new SnapshotRestore.Content(object.size(), object.etag()));
      if (file != null) {
        objectsByFile.putIfAbsent(file, object);
      } else if (lengths.contains(object.size()) && bucket.mayFollowBackup(object)) {
        otherObjects.add(object);
      }
    }

    /** The copy of a multipart or encrypted object has another ETag, but names its source. */
    void examineStamps() throws IOException {
      Map<CopyOrigin, Entry> filesByOrigin = new HashMap<>();
      files.stream()
          .filter(file -> !objectsByFile.containsKey(file))
          .forEach(file -> filesByOrigin.put(CopyOrigin.ofFile(file).toStampedHalf(), file));
      for (ObjectSummary object : otherObjects) {
        if (filesByOrigin.isEmpty()) {
          return;
        }
        Optional<ObjectHead> head = bucket.findHead(object);
        Optional<CopyOrigin> origin = head.flatMap(CopyOrigin::parseStampedHalf);
        Entry file = origin.map(filesByOrigin::get).orElse(null);
        if (file != null && file.getFile().getLength() == head.orElseThrow().summary().size()) {
          objectsByFile.put(file, head.orElseThrow().summary());
          filesByOrigin.remove(origin.orElseThrow());
        }
      }
    }
  }
}
