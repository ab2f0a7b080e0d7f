package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BucketObject;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.RetainedKey;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.FlatScanner;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTree;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settled bucket, and those of its objects that no restored entry refers to yet. */
final class BucketContents {
  /**
   * One level of a prefix.
   *
   * @param objects by name, without markers
   * @param legacyMarkers by the name of their directory
   */
  record Level(
      Map<String, ObjectSummary> objects,
      Set<String> directoryNames,
      Map<String, ObjectSummary> legacyMarkers,
      Optional<ObjectSummary> marker) {}

  /** The listings have returned more keys than the caller can hold. */
  static final class KeyLimitException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final BackupConnection connection;
  private final BackupHeader header;
  private final Function<String, List<RetainedKey>> tombstoneFinder;
  private final AtomicLong remainingKeyCount;
  private final Map<String, Level> prefetchedLevels = new ConcurrentHashMap<>();
  private final Multimap<String, RetainedKey> retainedPrefixes = ArrayListMultimap.create();
  private final Map<String, ObjectSummary> unreferenced = new ConcurrentSkipListMap<>();
  private final Set<String> ownedKeys = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> ownedSeconds = new ConcurrentHashMap<>();
  private final Set<String> sourceKeys = ConcurrentHashMap.newKeySet();
  private final ListMultimap<CopyOrigin, ObjectSummary> stagedByOrigin = ArrayListMultimap.create();
  private final ListMultimap<String, ObjectSummary> stagedByEtag = ArrayListMultimap.create();
  private final Set<String> uncomparedPrefixes = new ConcurrentSkipListSet<>();
  private final Map<String, Boolean> hasObjectByDirectoryKey = new ConcurrentHashMap<>();
  private final Map<String, String> importedEtagsByKey = new ConcurrentHashMap<>();
  private final ListMultimap<String, FallbackCopy> fallbackCopies = ArrayListMultimap.create();
  private boolean hasRows;

  /**
   * Sends no request.
   *
   * @param tombstoneFinder returns the backup's retained tombstones of an object's key
   * @param maxKeyCount limits the keys of all levels together
   */
  BucketContents(
      BackupConnection connection,
      BackupHeader header,
      Function<String, List<RetainedKey>> tombstoneFinder,
      long maxKeyCount) {
    this.tombstoneFinder = tombstoneFinder;
    remainingKeyCount = new AtomicLong(maxKeyCount);
    this.connection = connection;
    this.header = header;
  }

  /** Takes all rows but the retained tombstones of objects. Must precede every listing. */
  void addRows(BackupPage page) {
    hasRows |= page.hasRows();
    importedEtagsByKey.putAll(page.getRows().getImportedEtagsByKeyMap());
    for (ByteString row : page.getRows().getFallbackCopiesList()) {
      FallbackCopy copy = Rows.parse(FallbackCopy.parser(), row);
      fallbackCopies.put(copy.getSourceKey(), copy);
    }
    page.getRows().getRetainedKeysList().stream()
        .filter(RetainedKey::getPrefix)
        .forEach(retained -> retainedPrefixes.put(retained.getKey(), retained));
  }

  /** Is false for a file that the command of release 0.1.0 wrote, whatever its format version. */
  boolean hasRows() {
    return hasRows;
  }

  /**
   * Returns whether {@code removal} is that of a directory, and no later prune is at or above it.
   */
  boolean followsPrunes(RetainedKey removal) {
    return removal.getOnlyAtPath()
        && removal.getPrefix()
        && (removal.getCreatedTimestamp() == 0
            ? removal.getEpochSecond() >= header.getStartEpochSecond()
            : findRetainedPrefixes(removal.getKey())
                .noneMatch(
                    prune ->
                        !prune.getOnlyAtPath()
                            && prune.getCreatedTimestamp() > removal.getCreatedTimestamp()));
  }

  /**
   * Returns whether a retained tombstone of the backup hides {@code object} in a directory with
   * {@code cutoffSecond}.
   */
  boolean isRetained(ObjectSummary object, long cutoffSecond) {
    return Stream.concat(
            tombstoneFinder.apply(object.key()).stream(), findRetainedPrefixes(object.key()))
        .filter(
            retained ->
                !retained.getOnlyAtPath()
                    // The removal of a directory may have followed the backup's snapshot.
                    || (!retained.getPrefix()
                        && StoreRecords.appliesAtCutoff(retained.getEpochSecond(), cutoffSecond)))
        .anyMatch(retained -> covers(retained, object));
  }

  /**
   * Returns whether a directory at or above {@code prefix} was removed, so that it may be stale.
   */
  boolean isRemovedPrefix(String prefix) {
    return findRetainedPrefixes(prefix).findAny().isPresent();
  }

  private Stream<RetainedKey> findRetainedPrefixes(String key) {
    return IntStream.range(0, key.length())
        .filter(end -> key.charAt(end) == '/')
        .mapToObj(end -> retainedPrefixes.get(key.substring(0, end + 1)))
        .flatMap(Collection::stream);
  }

  /** Returns whether only a stale listing can show {@code object}. */
  private boolean isDeleted(ObjectSummary object) {
    return tombstoneFinder.apply(object.key()).stream()
        .anyMatch(retained -> retained.getVerified() && covers(retained, object));
  }

  private static boolean covers(RetainedKey retained, ObjectSummary object) {
    return object.lastModified().getEpochSecond() <= retained.getEpochSecond();
  }

  /** Writes the retained tombstone that the prune of {@code removal} would have left. */
  void retainPrefix(String prefix, Removal removal) throws IOException {
    var request = BackupRequest.newBuilder();
    request
        .getRestoreRowsBuilder()
        .getPageBuilder()
        .addRetainedKeysBuilder()
        .setKey(prefix)
        .setPrefix(true)
        .setEpochSecond(
            retainedPrefixes.get(prefix).stream()
                .mapToLong(RetainedKey::getEpochSecond)
                .reduce(
                    Removals.isDated(removal) ? Removals.getSubtreeSecond(removal) : 0, Math::max));
    connection.sendRequest(request);
  }

  /** Returns a tombstone's removal that hides what precedes the backup. */
  ByteString createRemoval() {
    return Removal.newBuilder()
        .setKind(Removal.Kind.SUBTREE)
        .setEarliestEpochSecond(header.getCutoffEpochSecond())
        .setLatestEpochSecond(header.getCutoffEpochSecond())
        .build()
        .toByteString();
  }

  /** Returns whether the copies that were made since the backup name their origin. */
  boolean hasCopyOrigins() {
    return header.getFormatVersion() > 1;
  }

  /**
   * Near the backup's date, it depends on the writer. A reconciler's object is earlier exactly if
   * the backup saw its claim. A direct writer's is earlier if a client may have deleted it before.
   */
  boolean isWrittenAfterBackup(ObjectSummary object) throws IOException {
    long second = object.lastModified().getEpochSecond();
    Long claimCutoff = header.getCutoffsByKeyMap().get(object.key());
    boolean laterIfForeign = second > header.getCutoffEpochSecond();
    if (header.getStartEpochSecond() == 0) {
      return laterIfForeign && (claimCutoff == null || second > claimCutoff);
    }
    boolean laterIfCopy =
        claimCutoff == null ? second >= header.getStartEpochSecond() : second > claimCutoff;
    return (laterIfCopy != laterIfForeign && isWrittenByListGuard(object))
        ? laterIfCopy
        : laterIfForeign;
  }

  /** Unlike {@link #isWrittenAfterBackup}, it sends no request. */
  boolean mayFollowBackup(ObjectSummary object) {
    return object.lastModified().getEpochSecond() >= header.getStartEpochSecond()
        || header.containsCutoffsByKey(object.key());
  }

  /** Returns whether {@code object} precedes the backup, and became a file only afterwards. */
  boolean isImportedAfterBackup(ObjectSummary object) {
    return object.etag().equals(importedEtagsByKey.get(object.key()));
  }

  /** Records that {@code key} is the path or object key of a file, so that no import added it. */
  void recordBackedUpFile(String key) {
    importedEtagsByKey.remove(key);
  }

  boolean isWrittenByListGuard(ObjectSummary object) throws IOException {
    return findHead(object).filter(BackupSupport::isWrittenByListGuard).isPresent();
  }

  /** Returns nothing if a direct writer has deleted the object since it was listed. */
  Optional<ObjectHead> findHead(ObjectSummary object) throws IOException {
    return findHead(connection, object.key());
  }

  /**
   * Returns the object at a {@code key} that no listing showed, if another object has the key of an
   * ancestor. MinIO lists nothing under such a key.
   */
  @Nullable ObjectSummary findUnlistedObject(String key) throws IOException {
    for (int end = key.indexOf('/'); end > 0; end = key.indexOf('/', end + 1)) {
      if (hasObject(key.substring(0, end))) {
        return findHead(connection, key)
            .map(ObjectHead::summary)
            .filter(object -> !isDeleted(object))
            .orElse(null);
      }
    }
    return null;
  }

  private boolean hasObject(String directoryKey) throws IOException {
    Boolean found = hasObjectByDirectoryKey.get(directoryKey);
    if (found == null) {
      found = findHead(connection, directoryKey).isPresent();
      hasObjectByDirectoryKey.put(directoryKey, found);
    }
    return found;
  }

  static Optional<ObjectHead> findHead(BackupConnection connection, String key) throws IOException {
    if (Utf8.encodedLength(key) > ObjectStore.MAX_KEY_BYTES) {
      return Optional.empty();
    }
    return connection.callStore(
        store ->
            ObjectStoreException.recover(
                store.headObject(key).thenApply(Optional::of),
                ObjectStoreException.Kind.NOT_FOUND,
                absence -> completedFuture(Optional.empty())));
  }

  /** Adds the objects of the undeleted files, which no directory of the namespace lists. */
  void addRetainedSources() throws IOException {
    Set<String> prefixes = new TreeSet<>();
    sourceKeys.stream()
        .filter(key -> key.startsWith(NamespacePath.HISTORY.toPrefix()))
        .forEach(key -> prefixes.add(ReconcilerKeys.getParentPrefix(key)));
    for (String prefix : prefixes) {
      listLevel(prefix).objects().values().stream()
          .filter(object -> isSourceKey(object.key()))
          .forEach(this::addUnreferenced);
    }
  }

  void addStagingObjects(Iterable<ObjectSummary> objects) {
    for (ObjectSummary object : objects) {
      addUnreferenced(object);
      CopyOrigin.ofStagingKey(object.key())
          .ifPresent(
              origin -> {
                stagedByOrigin.put(origin, object);
                stagedByEtag.put(object.etag(), object);
              });
    }
  }

  /** Returns the backup's rows of the fallback copies of {@code key}, whose objects may be gone. */
  List<FallbackCopy> getFallbackCopies(String key) {
    return fallbackCopies.get(key);
  }

  /** Returns a reconciler's staging object that no other file has or will take. */
  synchronized @Nullable ObjectSummary takeStagedCopy(CopyOrigin origin) {
    return takeFirst(stagedByOrigin.get(origin));
  }

  synchronized @Nullable ObjectSummary takeStagedCopy(String etag) {
    return takeFirst(stagedByEtag.get(etag));
  }

  private @Nullable ObjectSummary takeFirst(List<ObjectSummary> candidates) {
    return candidates.stream()
        .filter(object -> sourceKeys.add(object.key()))
        .findFirst()
        .orElse(null);
  }

  List<ObjectSummary> listObjects(String prefix) throws IOException {
    return listAllPages(ListRequest.ofPrefix(prefix)).objects();
  }

  /**
   * Reads the levels of small sibling subtrees by flat listings, for {@link #listLevel}. It skips
   * those that are large after all, or that delimited listings could show differently.
   */
  void prefetchSubtrees(List<String> prefixes) throws IOException {
    List<String> sorted =
        prefixes.stream().filter(FlatScanner::canScan).sorted(Rows::compareText).toList();
    for (int start = 0; start < sorted.size(); ) {
      List<String> run = sorted.subList(start, sorted.size());
      FlatScanner.Result result =
          connection.callStore(
              store ->
                  new FlatScanner(store::listObjects, page -> completedFuture(removeDeleted(page)))
                      .scanRun(run, FlatScanner.MAX_KEY_COUNT));
      result.trees().forEach(tree -> tree.ifPresent(this::addLevels));
      start += Math.max(1, result.trees().size());
      checkKeyLimit();
    }
  }

  private ListPage removeDeleted(ListPage page) {
    return new ListPage(
        page.objects().stream().filter(object -> !isDeleted(object)).toList(), List.of(), null);
  }

  private void addLevels(StoreTree tree) {
    Map<String, ObjectSummary> legacyMarkers = new HashMap<>();
    tree.getSubtrees()
        .forEach(
            (name, subtree) -> {
              legacyMarkers.computeIfAbsent(name, unused -> subtree.getLegacyMarker());
              addLevels(subtree);
            });
    remainingKeyCount.addAndGet(-tree.getFiles().size() - tree.getSubtrees().size());
    prefetchedLevels.put(
        tree.getPrefix(),
        new Level(
            Maps.uniqueIndex(tree.getFiles(), tree::getName),
            Set.copyOf(tree.getSubtrees().keySet()),
            legacyMarkers,
            Optional.ofNullable(tree.getMarker())));
  }

  boolean isPrefetched(String prefix) {
    return prefetchedLevels.containsKey(prefix);
  }

  private void checkKeyLimit() throws KeyLimitException {
    if (remainingKeyCount.get() < 0) {
      throw new KeyLimitException();
    }
  }

  Level listLevel(String prefix) throws IOException {
    Level prefetched = prefetchedLevels.remove(prefix);
    if (prefetched != null) {
      return prefetched;
    }
    ListPage listing = listAllPages(ListRequest.ofDirectory(prefix));
    listing.objects().removeIf(this::isDeleted);
    Map<String, ObjectSummary> objects = new HashMap<>();
    listing
        .objects()
        .forEach(object -> objects.put(object.key().substring(prefix.length()), object));
    Map<String, Entry> children = StoreView.getChildren(prefix, listing);
    Set<String> directoryNames =
        new HashSet<>(Maps.filterValues(children, Entry::hasDirectory).keySet());
    Map<String, ObjectSummary> legacyMarkers = new HashMap<>();
    for (String name : directoryNames) {
      legacyMarkers.computeIfAbsent(
          name, unused -> objects.remove(name + DirectoryMarkers.LEGACY_SUFFIX));
    }
    Optional<ObjectSummary> marker = Optional.ofNullable(objects.get(""));
    objects.keySet().retainAll(children.keySet());
    return new Level(objects, directoryNames, legacyMarkers, marker);
  }

  private ListPage listAllPages(ListRequest request) throws IOException {
    var all = new ListPage(new ArrayList<>(), new ArrayList<>(), null);
    visitPages(
        request,
        page -> {
          all.objects().addAll(page.objects());
          all.commonPrefixes().addAll(page.commonPrefixes());
          return remainingKeyCount.addAndGet(-page.getKeyCount()) >= 0;
        });
    checkKeyLimit();
    return all;
  }

  /** Passes each page to {@code visitor} until it returns false. */
  void visitPages(ListRequest request, Predicate<ListPage> visitor) throws IOException {
    if (Utf8.encodedLength(request.prefix()) <= ObjectStore.MAX_KEY_BYTES) {
      connection.callStore(
          store ->
              ListPages.visit(
                  store::listObjects, request, page -> completedFuture(visitor.test(page))));
    }
  }

  /** Records that the new index has no entry at or under {@code prefix}, which the store lists. */
  void addUncomparedPrefix(String prefix) {
    uncomparedPrefixes.add(prefix);
  }

  Set<String> getUncomparedPrefixes() {
    return uncomparedPrefixes;
  }

  static BucketObject toMessage(ObjectSummary object) {
    return BucketObject.newBuilder()
        .setKey(object.key())
        .setSize(object.size())
        .setEtag(object.etag())
        .setLastModifiedMillis(object.lastModified().toEpochMilli())
        .build();
  }

  static ObjectSummary toSummary(BucketObject object) {
    return new ObjectSummary(
        object.getKey(),
        object.getSize(),
        object.getEtag(),
        Instant.ofEpochMilli(object.getLastModifiedMillis()));
  }

  void addUnreferenced(ObjectSummary object) {
    unreferenced.put(object.key(), object);
  }

  @Nullable ObjectSummary findUnreferenced(String key) {
    return unreferenced.get(key);
  }

  void markReferenced(String key) {
    unreferenced.remove(key);
  }

  Collection<ObjectSummary> getUnreferenced() {
    return unreferenced.values();
  }

  /** Records that a file with another natural key has its bytes at {@code key} in the backup. */
  void addSourceKey(String key) {
    sourceKeys.add(key);
  }

  /** Records that the old cluster owned the object at {@code key}, if it is unreferenced. */
  void addOwnedKey(String key) {
    if (unreferenced.containsKey(key)) {
      ownedKeys.add(key);
    }
  }

  /** Records that an unreferenced object at {@code key} is a direct write if it is any later. */
  void addOwnedSecond(String key, long second) {
    if (unreferenced.containsKey(key)) {
      ownedSeconds.merge(key, second, Math::max);
    }
  }

  /** Returns whether the new cluster may move the unreferenced object of {@code head}. */
  boolean isMovable(ObjectHead head) throws IOException {
    return wasWrittenByCluster(head) || wasOwned(head.summary());
  }

  /** A direct writer's copy of a file has its stamp, but no ownership row in a later backup. */
  boolean wasWrittenByCluster(ObjectHead head) throws IOException {
    String key = head.summary().key();
    return BackupSupport.isWrittenByListGuard(head)
        && (!hasRows
            || key.startsWith(BackupSupport.STAGING_PREFIX)
            || ownedKeys.contains(key)
            || ownedSeconds.containsKey(key)
            || header.containsCutoffsByKey(key)
            || isWrittenAfterBackup(head.summary()));
  }

  /** Returns whether the old cluster would have deleted a direct writer's {@code object}. */
  boolean wasOwned(ObjectSummary object) throws IOException {
    return (ownedKeys.contains(object.key()) || isSourceKey(object.key()))
        && object.lastModified().getEpochSecond()
            <= ownedSeconds.getOrDefault(object.key(), Long.MAX_VALUE)
        && !isWrittenAfterBackup(object);
  }

  boolean isSourceKey(String key) {
    return sourceKeys.contains(key);
  }
}
