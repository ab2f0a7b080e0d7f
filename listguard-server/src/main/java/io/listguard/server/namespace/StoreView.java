package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.coordinator.Index;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * Interprets store keys as files and directories. A common prefix or a marker is a directory, a
 * directory hides an object of the same name, and a key that is no valid name is not shown. The
 * answers lag, so callers apply the observation rule.
 */
public final class StoreView {
  private static final int LOOKUP_PAGE_SIZE = 32;
  private static final int FLAT_LOOKUP_PAGE_SIZE = 8;
  private static final int MAX_RANGES_PER_DIRECTORY = 64;

  private final ObjectStore store;
  private final Index index;
  private final StoreRecords records;
  private final long cutoffSecond;
  private final long snapshotTimestamp;
  private final boolean servesMutation;

  StoreView(ObjectStore store, Index index, StoreRecords records, long cutoffSecond) {
    this(
        store, index, records, cutoffSecond, StoreRecords.NO_SNAPSHOT, /* servesMutation= */ false);
  }

  private StoreView(
      ObjectStore store,
      Index index,
      StoreRecords records,
      long cutoffSecond,
      long snapshotTimestamp,
      boolean servesMutation) {
    this.servesMutation = servesMutation;
    this.store = store;
    this.index = index;
    this.records = records;
    this.cutoffSecond = cutoffSecond;
    this.snapshotTimestamp = snapshotTimestamp;
  }

  /** Returns the view of a directory whose cutoff is {@code second}. */
  public StoreView withCutoff(long second) {
    return new StoreView(store, index, records, second, snapshotTimestamp, servesMutation);
  }

  /** Returns the view of a listing whose snapshot is {@code timestamp}. */
  public StoreView withSnapshot(long timestamp) {
    return new StoreView(store, index, records, cutoffSecond, timestamp, servesMutation);
  }

  /** Returns a view whose requests are recorded as those of a mutation. */
  StoreView forMutation() {
    return new StoreView(
        store, index, records, cutoffSecond, snapshotTimestamp, /* servesMutation= */ true);
  }

  /** Returns the view of the backing prefix of {@code directory}. */
  public StoreView forDirectory(IndexedDirectory directory) {
    return withCutoff(directory.getCutoffSecond());
  }

  /** Returns the children of {@code prefix} that one page of its delimited listing shows. */
  public static Map<String, Entry> getChildren(String prefix, ListPage page) {
    Map<String, Entry> children = new LinkedHashMap<>();
    for (ObjectSummary object : page.objects()) {
      String name = getName(prefix, object.key());
      children.put(
          name,
          object.key().endsWith(DirectoryMarkers.LEGACY_SUFFIX)
              ? toDirectory(prefix + name)
              : toFile(object, ObjectMetadata.EMPTY));
    }
    for (String commonPrefix : page.commonPrefixes()) {
      String name = getName(prefix, commonPrefix);
      children.put(name, toDirectory(prefix + name));
    }
    children.keySet().removeIf(name -> !isShownName(prefix, name));
    return children;
  }

  /**
   * Returns the name that an object key or a common prefix has in the listing of {@code prefix}.
   */
  public static String getName(String prefix, String key) {
    int suffixLength =
        key.endsWith("/")
            ? 1
            : key.endsWith(DirectoryMarkers.LEGACY_SUFFIX)
                ? DirectoryMarkers.LEGACY_SUFFIX.length()
                : 0;
    return key.substring(prefix.length(), Math.max(prefix.length(), key.length() - suffixLength));
  }

  public static boolean isShownName(String prefix, String name) {
    return NamespacePath.isValidName(name)
        && !(prefix.isEmpty() && name.equals(NamespacePath.RESERVED_NAME));
  }

  /**
   * Passes the children on each page to {@code visitor} until it returns false. A later page may
   * repeat a name as a directory, which then replaces the earlier entry.
   */
  public CompletableFuture<Void> listChildren(
      String prefix, Function<Map<String, Entry>, CompletableFuture<Boolean>> visitor) {
    return listPages(
        ListRequest.ofDirectory(prefix), page -> visitor.apply(getChildren(prefix, page)));
  }

  /**
   * Returns those of {@code names} that the listing of {@code prefix} shows. It takes one request
   * in a small directory, and at most about one for each name in a large one.
   */
  CompletableFuture<Map<String, Entry>> findChildren(
      String prefix, List<String> names, ConcurrencyLimiter limiter, Caller caller) {
    List<String> targets =
        names.stream()
            .flatMap(name -> DirectoryMarkers.getKeyForms(prefix + name).stream())
            .toList();
    int minRangeSize =
        Math.max(
            DirectoryMarkers.getKeyForms(prefix).size(), targets.size() / MAX_RANGES_PER_DIRECTORY);
    recordListing(prefix);
    long since = index.getLatestTimestamp();
    Queue<ListPage> matches = new ConcurrentLinkedQueue<>();
    CompletableFuture<List<ListPage>> filtered =
        new SparseListing(
                request ->
                    limiter.run(
                        () ->
                            Futures.call(
                                () -> {
                                  caller.checkActive();
                                  return store.listObjects(request);
                                })),
                coveredCount -> Math.max(minRangeSize, coveredCount),
                (page, remaining) ->
                    matches.add(
                        new ListPage(
                            page.objects().stream()
                                .filter(object -> remaining.contains(object.key()))
                                .toList(),
                            page.commonPrefixes().stream().filter(remaining::contains).toList(),
                            null)))
            .visitTargets(prefix, targets)
            .thenCompose(
                unused ->
                    Futures.mapAll(
                        matches,
                        page -> records.filterPage(page, cutoffSecond, since, snapshotTimestamp)));
    return convertFailure(filtered)
        .thenApply(
            pages -> {
              Map<String, Entry> children = new LinkedHashMap<>();
              for (ListPage page : pages) {
                getChildren(prefix, page)
                    .forEach(
                        (name, entry) ->
                            children.merge(
                                name,
                                entry,
                                (first, second) -> first.hasDirectory() ? first : second));
              }
              children.keySet().retainAll(new HashSet<>(names));
              return children;
            });
  }

  /** Looks a key up by LIST, because the store may cache the 404 of a HEAD. */
  public CompletableFuture<Optional<Entry>> lookUp(String key) {
    return lookUp(key, DirectoryMode.SHARED);
  }

  /** {@code mode} only selects the requests. */
  CompletableFuture<Optional<Entry>> lookUp(String key, DirectoryMode mode) {
    return (mode == DirectoryMode.EXCLUSIVE ? lookUpFlat(key) : lookUpListed(key))
        .thenCompose(
            listed ->
                listed
                    .filter(Entry::hasFile)
                    .map(this::addMetadata)
                    .orElse(completedFuture(listed)));
  }

  /** As {@link #lookUp}, without the HEAD that gives a file its attributes. */
  CompletableFuture<Optional<Entry>> lookUpListed(String key) {
    String prefix = key.substring(0, key.lastIndexOf('/') + 1);
    return listPage(ListRequest.ofDirectory(key).withMaxKeys(LOOKUP_PAGE_SIZE))
        .thenCompose(
            page -> {
              Entry entry = getChildren(prefix, page).get(key.substring(prefix.length()));
              return page.nextContinuationToken() != null && (entry == null || entry.hasFile())
                  ? lookUpEachForm(key)
                  : completedFuture(Optional.ofNullable(entry));
            });
  }

  /**
   * As {@link #lookUpListed}, for a key that is probably a directory. That takes one request even
   * where the filter must find an object under each common prefix.
   */
  CompletableFuture<Optional<Entry>> lookUpDirectory(String key) {
    return listPage(ListRequest.ofPrefix(key + "/").withMaxKeys(1))
        .thenCompose(
            page ->
                page.objects().isEmpty()
                    ? lookUpListed(key)
                    : completedFuture(Optional.of(toDirectory(key))));
  }

  /**
   * As {@link #lookUpListed}, where the filter must find an object under each common prefix. A
   * file, a directory and an absent key each take one request, unless many other keys start with
   * {@code key}.
   */
  CompletableFuture<Optional<Entry>> lookUpFlat(String key) {
    return readFlatPage(key, listPage(createFlatLookup(key)));
  }

  /** Sends the first request of {@link #lookUpFlat}. {@code key} is within the store's limit. */
  EarlyLookups.Lookup startFlatLookup(String key, long timestamp) {
    return new EarlyLookups.Lookup(timestamp, store.listObjects(createFlatLookup(key)));
  }

  /** As {@link #lookUpFlat}, with the page of {@link #startFlatLookup}. */
  CompletableFuture<Optional<Entry>> finishFlatLookup(String key, EarlyLookups.Lookup lookup) {
    recordListing(key);
    return readFlatPage(key, filterPage(lookup.page(), lookup.timestamp()));
  }

  private static ListRequest createFlatLookup(String key) {
    return ListRequest.ofPrefix(key).withMaxKeys(FLAT_LOOKUP_PAGE_SIZE);
  }

  private CompletableFuture<Optional<Entry>> readFlatPage(
      String key, CompletableFuture<ListPage> filtered) {
    String prefix = key.substring(0, key.lastIndexOf('/') + 1);
    return filtered.thenCompose(
        page -> {
          var ownForms =
              new ListPage(
                  page.objects().stream()
                      .filter(
                          object ->
                              DirectoryMarkers.getKeyForms(key).contains(object.key())
                                  && !object.key().endsWith("/"))
                      .toList(),
                  page.streamKeys().anyMatch(listed -> listed.startsWith(key + "/"))
                      ? List.of(key + "/")
                      : List.of(),
                  null);
          Entry entry = getChildren(prefix, ownForms).get(key.substring(prefix.length()));
          return page.nextContinuationToken() == null || (entry != null && entry.hasDirectory())
              ? completedFuture(Optional.ofNullable(entry))
              : lookUpListed(key);
        });
  }

  private CompletableFuture<Optional<Entry>> lookUpEachForm(String key) {
    String legacyMarker = key + DirectoryMarkers.LEGACY_SUFFIX;
    return Futures.mapAll(List.of(key + "/", legacyMarker, key), this::findFirst)
        .thenApply(
            found -> {
              if (found.get(0).isPresent()
                  || found.get(1).filter(object -> object.key().equals(legacyMarker)).isPresent()) {
                return Optional.of(toDirectory(key));
              }
              return found
                  .get(2)
                  .filter(
                      object ->
                          object.key().equals(key) && !key.endsWith(DirectoryMarkers.LEGACY_SUFFIX))
                  .map(object -> toFile(object, ObjectMetadata.EMPTY));
            });
  }

  private CompletableFuture<Optional<ObjectSummary>> findFirst(String prefix) {
    List<ObjectSummary> objects = new ArrayList<>();
    return listPages(
            ListRequest.ofPrefix(prefix).withMaxKeys(1),
            page -> CompletableFuture.completedFuture(!objects.addAll(page.objects())))
        .thenApply(unused -> objects.stream().findFirst());
  }

  private CompletableFuture<Optional<Entry>> addMetadata(Entry listed) {
    return findHead(listed.getFile().getObjectKey(), listed)
        .thenApply(found -> found.or(() -> Optional.of(listed)));
  }

  /** Looks an object up by HEAD, which usually finds a new one before LIST does. */
  CompletableFuture<Optional<Entry>> findHead(String key) {
    return findHead(key, Entry.getDefaultInstance());
  }

  /** The version {@code listed} has already passed the filter. */
  private CompletableFuture<Optional<Entry>> findHead(String key, Entry listed) {
    if (Utf8.encodedLength(key) > ObjectStore.MAX_KEY_BYTES
        || key.endsWith(DirectoryMarkers.LEGACY_SUFFIX)) {
      return completedFuture(Optional.empty());
    }
    long since = index.getLatestTimestamp();
    return Futures.recover(
        store
            .headObject(key)
            .thenCompose(
                head ->
                    toFile(head.summary(), ObjectMetadata.EMPTY).equals(listed)
                        ? completedFuture(Optional.of(toFile(head.summary(), head.metadata())))
                        : records
                            .filterPage(
                                new ListPage(List.of(head.summary()), List.of(), null),
                                cutoffSecond,
                                since,
                                snapshotTimestamp)
                            .thenApply(
                                page ->
                                    page.objects().stream()
                                        .filter(head.summary()::equals)
                                        .findFirst()
                                        .map(object -> toFile(object, head.metadata())))),
        ObjectStoreException.class,
        failure ->
            failure.getKind() == ObjectStoreException.Kind.NOT_FOUND
                ? completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(toRequestException(failure)));
  }

  private CompletableFuture<Void> listPages(
      ListRequest first, Function<ListPage, CompletableFuture<Boolean>> visitor) {
    return ListPages.visit(this::listPage, first, visitor);
  }

  /** Returns one page, without what {@link StoreRecords#filterPage} removes. */
  public CompletableFuture<ListPage> listPage(ListRequest request) {
    if (Utf8.encodedLength(request.prefix()) <= ObjectStore.MAX_KEY_BYTES) {
      recordListing(request.prefix());
    }
    return listTreePage(request);
  }

  /** See {@link StoreRecords#recordTreeListing}. */
  public void recordTreeListing(NamespacePath path) {
    if (cutoffSecond == StoreRecords.NO_CUTOFF) {
      records.recordTreeListing(path);
    }
  }

  /** As {@link #listPage}, for a caller that ends with {@link #recordTreeListing}. */
  public CompletableFuture<ListPage> listTreePage(ListRequest request) {
    if (Utf8.encodedLength(request.prefix()) > ObjectStore.MAX_KEY_BYTES) {
      return CompletableFuture.completedFuture(new ListPage(List.of(), List.of(), null));
    }
    long since = index.getLatestTimestamp();
    return filterPage(store.listObjects(request), since);
  }

  private CompletableFuture<ListPage> filterPage(CompletableFuture<ListPage> listed, long since) {
    return convertFailure(
        listed.thenCompose(
            page -> records.filterPage(page, cutoffSecond, since, snapshotTimestamp)));
  }

  /** Returns a scanner for one run, which reads this view. */
  public FlatScanner createFlatScanner(Caller caller) {
    long since = index.getLatestTimestamp();
    return new FlatScanner(
        request -> {
          return caller
              .runStoreRequest(
                  () -> {
                    caller.checkActive();
                    return convertFailure(store.listObjects(request));
                  })
              .thenApplyAsync(
                  page -> {
                    caller.chargeStoreRequest(page.getKeyCount());
                    return page;
                  },
                  index.getScheduler());
        },
        page -> convertFailure(records.filterPage(page, cutoffSecond, since, snapshotTimestamp)));
  }

  private static <T> CompletableFuture<T> convertFailure(CompletableFuture<T> result) {
    return Futures.recover(
        result,
        ObjectStoreException.class,
        failure -> CompletableFuture.failedFuture(toRequestException(failure)));
  }

  private void recordListing(String prefix) {
    if (cutoffSecond == StoreRecords.NO_CUTOFF) {
      records.recordListing(prefix, servesMutation);
    }
  }

  public static RequestException toRequestException(Throwable failure) {
    return new RequestException(
        ErrorCode.STORE_UNAVAILABLE,
        "The object store failed: " + Futures.unwrap(failure).getMessage());
  }

  /** Returns the store's date of the object of a file that is at a natural key. */
  public static long getObjectSecond(Entry file) {
    long copySecond = file.getFile().getCopyEpochSecond();
    return copySecond == 0 ? Math.floorDiv(file.getModificationTimeMillis(), 1000) : copySecond;
  }

  /** Returns whether another object at the key of a retained file may have followed its removal. */
  public static boolean isConcurrentWrite(FileEntry file, String etag, long epochSecond) {
    return epochSecond == file.getConcurrentEpochSecond()
        && epochSecond != 0
        && !etag.equals(getObjectEtag(file));
  }

  public static String getObjectEtag(FileEntry file) {
    return file.getObjectEtag().isEmpty() ? file.getEtag() : file.getObjectEtag();
  }

  public static Entry toDirectory(String key) {
    return Entry.newBuilder()
        .setDirectory(DirectoryEntry.newBuilder().setBackingPrefix(key + "/"))
        .build();
  }

  public static Entry toFile(ObjectSummary object, ObjectMetadata metadata) {
    return Entry.newBuilder()
        .setModificationTimeMillis(object.lastModified().toEpochMilli())
        .setFile(
            FileEntry.newBuilder()
                .setLength(object.size())
                .setEtag(object.etag())
                .setObjectKey(object.key())
                .setContentType(metadata.contentType())
                .putAllUserMetadata(metadata.userMetadata()))
        .build();
  }
}
