package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.common.Futures;
import io.listguard.common.SystemScheduler;
import io.listguard.common.Units;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.WriteMode;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.NamespacePath;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Probes a bucket for what the guarantees assume of it.
 *
 * <p>Invariant: every written or deleted key is under one new prefix in the reserved directory.
 */
final class StoreCheck implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int LARGE_OBJECT_BYTES = ObjectStore.MIN_PART_BYTES + 1;
  private static final String WRONG_ETAG = "0".repeat(32);

  /** In the order of their UTF-8 bytes, which for the last two is not that of UTF-16. */
  private static final List<String> ORDERED_NAMES =
      List.of("A", "a +%20&<", "a-", "a/b", "a0", "é", "\uff21", Character.toString(0x1f600));

  enum Verdict {
    OK,
    WARNING,
    FAILURE
  }

  record Result(String probe, Verdict verdict, String finding) {}

  private record Outcome(Verdict verdict, String finding) {}

  private final SystemScheduler scheduler = new SystemScheduler("store-check", 1);
  private final String prefix = NamespacePath.RESERVED_NAME + "/check/" + UUID.randomUUID() + "/";
  private final List<String> createdKeys = new ArrayList<>();
  private final List<MultipartUpload> createdUploads = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();
  private final Supplier<CompletableFuture<Boolean>> versioningReader;
  private final ObjectStore store;
  private final Duration lagBound;

  StoreCheck(S3Config config, Duration lagBound) {
    this(new S3ObjectStore(config), lagBound);
  }

  private StoreCheck(S3ObjectStore connection, Duration lagBound) {
    this(connection, connection::isVersioned, lagBound);
  }

  StoreCheck(
      ObjectStore connection,
      Supplier<CompletableFuture<Boolean>> versioningReader,
      Duration lagBound) {
    this.lagBound = lagBound;
    this.versioningReader = versioningReader;
    store = new RetryingObjectStore(connection, scheduler, RETRY_TIMEOUT);
  }

  /** With {@code quick}, no probe waits for the store's listings. */
  List<Result> runProbes(boolean quick) {
    runProbe("access", this::probeAccess);
    if (hasFailure(results)) {
      return results;
    }
    runProbe("clock", this::probeClock);
    runProbe("signature expiry", this::probeExpiry);
    runProbe("source conditions", this::probeSourceConditions);
    runProbe("write conditions", this::probeWriteConditions);
    runProbe("multipart copy", this::probeMultipartCopy);
    runProbe("attributes", this::probeAttributes);
    runProbe("versioning", this::probeVersioning);
    runProbe("listing order", () -> probeOrder(quick));
    runProbe("backslash", () -> probeBackslash(quick));
    if (!quick) {
      runProbe("lag", this::probeLag);
    }
    runProbe("batch delete", this::deleteCreatedObjects);
    return results;
  }

  static boolean hasFailure(List<Result> results) {
    return results.stream().anyMatch(result -> result.verdict() == Verdict.FAILURE);
  }

  private void runProbe(String name, Supplier<Outcome> probe) {
    Outcome outcome;
    try {
      outcome = probe.get();
    } catch (CompletionException e) {
      outcome = new Outcome(Verdict.FAILURE, String.valueOf(Futures.unwrap(e).getMessage()));
    }
    results.add(new Result(name, outcome.verdict(), outcome.finding()));
  }

  private static Outcome judgeCondition(
      boolean met, String finding, Verdict verdict, String fault) {
    return met ? new Outcome(Verdict.OK, finding) : new Outcome(verdict, fault);
  }

  private String reserveKey(String name) {
    createdKeys.add(prefix + name);
    return prefix + name;
  }

  private CopySource createObject(String name) {
    String key = reserveKey(name);
    return new CopySource(
        key, store.putObject(key, UTF_8.encode(key), ObjectMetadata.EMPTY, null).join());
  }

  private Instant createDeadline(int offsetSeconds) {
    return store.readClock().join().plusSeconds(offsetSeconds);
  }

  /** Returns why the store refused {@code request}, or nothing if it applied it. */
  private static Optional<Kind> findRefusal(CompletableFuture<?> request) {
    return request
        .handle(
            (value, failure) -> {
              if (failure == null) {
                return Optional.<Kind>empty();
              }
              if (Futures.unwrap(failure) instanceof ObjectStoreException e && !e.isTransient()) {
                return Optional.of(e.getKind());
              }
              throw new CompletionException(failure);
            })
        .join();
  }

  private Outcome probeAccess() {
    Instant deadline = createDeadline(120);
    CopySource source = createObject("access");
    String copy = reserveKey("access-copy");
    store.copyObject(source, copy, ObjectMetadata.EMPTY, deadline).join();
    ByteBuffer content = ByteBuffer.allocate(1024);
    store.readObject(source.key(), source.expectedEtag(), 0, content).join();
    store.deleteObject(copy, deadline).join();
    return judgeCondition(
        content.flip().equals(UTF_8.encode(source.key())),
        "List, put, get, and presigned copy and delete succeed.",
        Verdict.FAILURE,
        "A read returned other bytes than were written.");
  }

  private Outcome probeClock() {
    Instant storeTime = store.readClock().join();
    long skewSeconds = storeTime.getEpochSecond() - Instant.now().getEpochSecond();
    return new Outcome(
        Verdict.OK,
        "The store's clock differs by %+d s. Deadlines use that clock.".formatted(skewSeconds));
  }

  private Outcome probeExpiry() {
    CopySource source = createObject("expiry");
    Instant deadline = createDeadline(-5);
    String key = reserveKey("expired");
    List<Optional<Kind>> refusals =
        List.of(
            findRefusal(
                store.putObject(key, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, deadline)),
            findRefusal(store.copyObject(source, key, ObjectMetadata.EMPTY, deadline)),
            findRefusal(store.deleteObject(source.key(), deadline)));
    return judgeCondition(
        refusals.stream().allMatch(Optional::isPresent),
        "A put, a copy and a delete are refused 5 s after their expiry.",
        Verdict.FAILURE,
        "An expired request was applied, so a paused node could delete a newer file.");
  }

  /** Some stores copy a range only from an object of more than the minimum part size. */
  private CopySource createLargeObject(String name) {
    String key = reserveKey(name);
    return new CopySource(
        key,
        store
            .putObject(key, ByteBuffer.allocate(LARGE_OBJECT_BYTES), ObjectMetadata.EMPTY, null)
            .join());
  }

  private Outcome probeSourceConditions() {
    String key = createLargeObject("source").key();
    var wrongSource = new CopySource(key, WRONG_ETAG);
    Map<String, Optional<Kind>> refusals = new LinkedHashMap<>();
    refusals.put("read", findRefusal(store.readObject(key, WRONG_ETAG, 0, ByteBuffer.allocate(1))));
    refusals.put(
        "copy",
        findRefusal(
            store.copyObject(wrongSource, reserveKey("source-copy"), ObjectMetadata.EMPTY, null)));
    refusals.put(
        "part copy",
        findRefusal(
            store.copyPart(
                createUpload("source-part"), 1, wrongSource, 0, LARGE_OBJECT_BYTES, null)));
    refusals.values().removeIf(Optional::isPresent);
    return judgeCondition(
        refusals.isEmpty(),
        "A read, a copy and a part copy of another ETag are refused.",
        Verdict.FAILURE,
        "The ETag is ignored on %s, so a file could get another version's bytes."
            .formatted(String.join(", ", refusals.keySet())));
  }

  private Outcome probeWriteConditions() {
    CopySource source = createObject("condition");
    Map<String, Optional<Kind>> refusals = new LinkedHashMap<>();
    refusals.put(
        "put",
        findRefusal(
            store.putObject(
                createObject("put").key(),
                ByteBuffer.allocate(0),
                ObjectMetadata.EMPTY,
                null,
                WriteMode.CREATE)));
    refusals.put(
        "copy",
        findRefusal(
            store.copyObject(
                source, createObject("copy").key(), ObjectMetadata.EMPTY, null, WriteMode.CREATE)));
    refusals.put("delete", findRefusal(store.deleteObject(source.key(), null, WRONG_ETAG)));
    refusals.values().removeIf(Optional.of(Kind.PRECONDITION_FAILED)::equals);
    return judgeCondition(
        refusals.isEmpty(),
        "They are honored on put, copy and delete.",
        Verdict.WARNING,
        "Not honored on %s: a direct write to a key that ListGuard is changing can be lost."
            .formatted(String.join(", ", refusals.keySet())));
  }

  private MultipartUpload createUpload(String name) {
    MultipartUpload upload =
        store.createUpload(reserveKey(name), ObjectMetadata.EMPTY, null).join();
    createdUploads.add(upload);
    return upload;
  }

  private Outcome probeMultipartCopy() {
    CopySource source = createLargeObject("large");
    MultipartUpload completed = createUpload("completed");
    UploadedPart part = store.copyPart(completed, 1, source, 0, LARGE_OBJECT_BYTES, null).join();
    store.completeUpload(completed, List.of(part), null).join();
    MultipartUpload aborted = createUpload("aborted");
    part = store.copyPart(aborted, 1, source, 0, LARGE_OBJECT_BYTES, null).join();
    if (measureLag(() -> !store.listUploads(aborted.key(), null).join().uploads().isEmpty())
        .isEmpty()) {
      return new Outcome(
          Verdict.FAILURE, "An unfinished upload is not listed, so a late copy cannot be stopped.");
    }
    store.abortUpload(aborted, null).join();
    // Ceph refuses with a 500, which leaves the outcome to a HEAD.
    boolean failed =
        store
            .completeUpload(aborted, List.of(part), null)
            .handle((etag, failure) -> failure != null)
            .join();
    return judgeCondition(
        failed && findRefusal(store.headObject(aborted.key())).isPresent(),
        "Parts are copied, uploads are listed, and an aborted one cannot complete.",
        Verdict.FAILURE,
        "An aborted upload was completed, so a late copy could replace a newer file.");
  }

  private Outcome probeAttributes() {
    String key = createObject("attributes").key();
    return judgeCondition(
        findRefusal(store.readTags(key)).isEmpty() && findRefusal(store.readGrants(key)).isEmpty(),
        "Tags and ACLs are readable, or the store has none.",
        Verdict.WARNING,
        "Tags or ACLs are not readable, so renamed objects of direct writers stay at their keys.");
  }

  private Outcome probeVersioning() {
    CompletableFuture<Boolean> versioned = versioningReader.get();
    if (versioned.handle((value, failure) -> failure != null).join()) {
      return new Outcome(Verdict.WARNING, "The bucket's versioning state is not readable.");
    }
    return judgeCondition(
        !versioned.join(),
        "Off.",
        Verdict.WARNING,
        "On: each file is stored twice until a lifecycle rule expires its staging version.");
  }

  private List<String> listNames(String directory, String startAfter, int pageSize) {
    List<ListPage> pages = new ArrayList<>();
    String listed = prefix + directory;
    ListPages.visit(
            store::listObjects,
            ListRequest.ofPrefix(listed).withStartAfter(listed + startAfter).withMaxKeys(pageSize),
            page -> CompletableFuture.completedFuture(pages.add(page)))
        .join();
    return ListPage.concatenate(pages)
        .streamKeys()
        .map(key -> key.substring(listed.length()))
        .toList();
  }

  /** With {@code quick}, {@code listed} may lack names, because the listing may lag. */
  private static boolean matchesNames(List<String> listed, List<String> expected, boolean quick) {
    return listed.equals(quick ? expected.stream().filter(listed::contains).toList() : expected);
  }

  private boolean checkListing(BooleanSupplier condition, boolean quick) {
    return quick ? condition.getAsBoolean() : measureLag(condition).isPresent();
  }

  private Outcome probeOrder(boolean quick) {
    ORDERED_NAMES.forEach(name -> createObject("order/" + name));
    return judgeCondition(
        checkListing(
            () ->
                matchesNames(listNames("order/", "", 2), ORDERED_NAMES, quick)
                    && matchesNames(
                        listNames("order/", ORDERED_NAMES.get(1), 3),
                        ORDERED_NAMES.subList(2, ORDERED_NAMES.size()),
                        quick),
            quick),
        "Pages and start-after follow the order of UTF-8 bytes.",
        Verdict.FAILURE,
        "Keys are changed, skipped or out of order, so merged listings can be wrong: "
            + listNames("order/", "", 2));
  }

  private Outcome probeBackslash(boolean quick) {
    String key = createObject("backslash/a\\b").key();
    return judgeCondition(
        findRefusal(store.headObject(key.replace('\\', '/'))).isPresent()
            && checkListing(
                () -> matchesNames(listNames("backslash/", "", 2), List.of("a\\b"), quick), quick),
        "It is kept in a key.",
        Verdict.FAILURE,
        "It is changed in a key, so the copy of a file with such a name can replace another file.");
  }

  private Outcome probeLag() {
    String key = createObject("lag/object").key();
    Optional<Duration> writeLag = measureLag(() -> !listNames("lag/", "", 2).isEmpty());
    store.deleteObject(key, null).join();
    Optional<Duration> deleteLag = measureLag(() -> listNames("lag/", "", 2).isEmpty());
    return writeLag.isPresent() && deleteLag.isPresent()
        ? new Outcome(
            Verdict.OK,
            "One write was listed after %d ms, and one delete after %d ms. That is no bound."
                .formatted(writeLag.get().toMillis(), deleteLag.get().toMillis()))
        : new Outcome(
            Verdict.FAILURE,
            "A change was not listed within %s; raise store.lag-bound."
                .formatted(Units.formatDuration(lagBound)));
  }

  /** Returns when {@code condition} first held, or nothing if it was false after the lag bound. */
  private Optional<Duration> measureLag(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (true) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (condition.getAsBoolean()) {
        return Optional.of(elapsed);
      }
      if (elapsed.compareTo(lagBound) > 0) {
        return Optional.empty();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private Outcome deleteCreatedObjects() {
    // An upload that has ended may be refused.
    createdUploads.forEach(upload -> findRefusal(store.abortUpload(upload, null)));
    var failures = store.deleteObjects(createdKeys, null).join();
    return judgeCondition(
        failures.isEmpty(),
        "The probes' objects are deleted.",
        Verdict.WARNING,
        "%d objects remain under %s, and staging objects may remain too."
            .formatted(failures.size(), prefix));
  }

  @Override
  public void close() {
    store.close();
    scheduler.close();
  }
}
