package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.listguard.common.Setting;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.s3api.S3Operation;
import io.listguard.server.bucket.write.CopyAttributes;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file's attributes survive each copy, or else its source stays. */
class CopyAttributesTest {
  private static final Map<String, String> HEADERS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("cache-control", "max-age=60"),
              Map.entry("content-disposition", "attachment; filename=\"a b\""),
              Map.entry("content-encoding", "gzip"),
              Map.entry("content-language", "de"),
              Map.entry("expires", "Tue, 01 Jan 2030 00:00:00 GMT"),
              Map.entry("x-amz-website-redirect-location", "/other"),
              Map.entry("x-amz-storage-class", "STANDARD_IA"),
              Map.entry("x-amz-server-side-encryption", "aws:kms"),
              Map.entry("x-amz-server-side-encryption-aws-kms-key-id", "key"),
              Map.entry("x-amz-server-side-encryption-bucket-key-enabled", "true"),
              Map.entry("x-amz-object-lock-mode", "GOVERNANCE"),
              Map.entry("x-amz-object-lock-retain-until-date", "2200-01-01T00:00:00.000Z"),
              Map.entry("x-amz-object-lock-legal-hold", "ON"),
              Map.entry("x-amz-grant-read", "id=\"reader\""),
              Map.entry("x-amz-tagging", "a=b%20c&d=")));
  private static final ObjectMetadata METADATA =
      new ObjectMetadata("text/csv", Map.of("mtime", "1500000000"), HEADERS);
  private static final int MULTIPART_LENGTH = ObjectStore.MIN_PART_BYTES + 1;

  private ReconcilerFixture fixture = createFixture(1);

  private static ReconcilerFixture createFixture(long seed) {
    return new ReconcilerFixture(
        seed, 200, Map.of("reconciler.max-single-copy-size", "5MiB"), bucket -> {});
  }

  /** Producers' objects with {@link #METADATA} have a KMS key and no encryption context. */
  private static ReconcilerFixture createProducerFixture(long seed) {
    return new ReconcilerFixture(
        seed,
        200,
        Map.of(
            "reconciler.max-single-copy-size", "5MiB", "reconciler.assume-no-kms-context", "true"),
        bucket -> {});
  }

  /**
   * Returns a direct writer's attributes. Only those without a KMS key run with default settings.
   */
  private ObjectMetadata startProducerCluster(long seed, boolean usesKms) {
    fixture = usesKms ? createProducerFixture(seed) : createFixture(seed);
    return usesKms
        ? METADATA
        : METADATA.withHeaders(
            Map.of(
                ObjectMetadata.ENCRYPTION,
                "AES256",
                "x-amz-server-side-encryption-aws-kms-key-id",
                "",
                "x-amz-server-side-encryption-bucket-key-enabled",
                ""));
  }

  private void configure(Setting<?> setting, String value) {
    fixture.bucket.getControl().configure(Map.of(setting.key(), value));
  }

  private void putDirectly(String key, String content, ObjectMetadata metadata) {
    fixture.bucket.putObject(key, content, metadata);
    fixture.world.runFor(ReconcilerFixture.LAG);
  }

  private void putThroughClient(String path, String content, ObjectMetadata metadata) {
    var file = FileEntry.newBuilder();
    if (!content.isEmpty()) {
      file = fixture.stageObject(fixture.requestLease(0), content, NamespacePath.parse(path));
      fixture.bucket.putObject(file.getObjectKey(), content, metadata);
    }
    fixture.commitFile(
        path,
        file.setHasAllAttributes(true)
            .setContentType(metadata.contentType())
            .putAllUserMetadata(metadata.userMetadata())
            .putAllHeaders(metadata.headers()));
  }

  private ObjectMetadata readAttributes(String key) {
    ObjectMetadata head = fixture.bucket.awaitRequest(store -> store.headObject(key)).metadata();
    return new ObjectMetadata(
            head.contentType(),
            Maps.filterKeys(head.userMetadata(), name -> !name.equals(ObjectWriter.STAMP_NAME)),
            head.headers())
        .withHeaders(fixture.bucket.awaitRequest(store -> store.readGrants(key)))
        .withHeaders(
            Map.of(
                ObjectMetadata.TAGGING, fixture.bucket.awaitRequest(store -> store.readTags(key))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, MULTIPART_LENGTH})
  void clientFileKeepsItsAttributes(int length) {
    String content = "x".repeat(length);
    putThroughClient("/first", content, METADATA);
    fixture.assertConvergesTo(Map.of("first", content));
    assertThat(readAttributes("first")).isEqualTo(METADATA);

    fixture.renamePath("/first", "/second");

    fixture.assertConvergesTo(Map.of("second", content));
    assertThat(readAttributes("second")).isEqualTo(METADATA);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false",
    "1, false",
    MULTIPART_LENGTH + ", false",
    "0, true",
    "1, true",
    MULTIPART_LENGTH + ", true"
  })
  void adoptedAndImportedObjectsKeepTheirAttributes(int length, boolean usesKms) {
    ObjectMetadata metadata = startProducerCluster(1, usesKms);
    String content = "x".repeat(length);
    putDirectly("file", content, metadata);
    putDirectly("old/file", content, metadata);

    fixture.renamePath("/file", "/renamed");
    fixture.renamePath("/old", "/new");

    fixture.assertConvergesTo(Map.of("renamed", content, "new/file", content));
    assertThat(List.of(readAttributes("renamed"), readAttributes("new/file")))
        .containsOnly(metadata);
  }

  /** Swapped files move through staging keys. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void randomAttributesSurviveASwapUnderStoreFaults(long seed) {
    checkSwap(seed, startProducerCluster(seed, /* usesKms= */ false));
    checkSwap(seed, startProducerCluster(seed, /* usesKms= */ true));
  }

  private void checkSwap(long seed, ObjectMetadata metadata) {
    var random = new Random(seed);
    Map<String, ObjectMetadata> written = new HashMap<>();
    for (String key : List.of("a", "b")) {
      Map<String, String> removals = new HashMap<>();
      HEADERS.keySet().stream()
          .filter(name -> random.nextBoolean())
          .forEach(name -> removals.put(name, ""));
      written.put(key, metadata.withHeaders(removals));
      putDirectly(key, key, metadata.withHeaders(removals));
    }
    configure(
        SimulatorSettings.CONDITIONS, List.of("ignore", "refuse", "honor").get((int) seed % 3));
    fixture.bucket.setFaulty(true);

    fixture.renamePath("/a", "/spare");
    fixture.renamePath("/b", "/a");
    fixture.renamePath("/spare", "/b");
    fixture.world.runFor(Duration.ofMinutes(2));
    fixture.bucket.setFaulty(false);

    fixture.assertConvergesTo(Map.of("a", "b", "b", "a"));
    assertThat(readAttributes("a")).isEqualTo(written.get("b"));
    assertThat(readAttributes("b")).isEqualTo(written.get("a"));
  }

  @ParameterizedTest
  @CsvSource({
    "x-amz-tagging, 1",
    "x-amz-server-side-encryption, 1",
    "x-amz-grant-read, 1",
    "content-encoding, " + MULTIPART_LENGTH
  })
  void sourceStaysIfTheStoreDropsAnAttribute(String name, int length) {
    checkDroppedAttribute(name, length, startProducerCluster(1, /* usesKms= */ false));
    checkDroppedAttribute(name, length, startProducerCluster(1, /* usesKms= */ true));
  }

  private void checkDroppedAttribute(String name, int length, ObjectMetadata metadata) {
    String content = "x".repeat(length);
    putDirectly("source", content, metadata);
    configure(SimulatorSettings.DROPPED_HEADERS, name);

    fixture.renamePath("/source", "/renamed");
    fixture.world.runFor(Duration.ofMinutes(2));

    assertThat(fixture.awaitIdle("/renamed")).singleElement().asString().contains("[" + name + "]");
    assertThat(fixture.explainPath("/renamed").getObjectKey()).isEqualTo("source");
    assertThat(readAttributes("source")).isEqualTo(metadata);

    assertThat(fixture.bucket.getContents()).doesNotContainKey("renamed");

    configure(SimulatorSettings.DROPPED_HEADERS, "");
    fixture.world.runFor(Duration.ofMinutes(2));
    fixture.assertConvergesTo(Map.of("renamed", content));
    assertThat(readAttributes("renamed")).isEqualTo(metadata);
  }

  @ParameterizedTest
  @CsvSource({
    "headObject, customer's key",
    "readTags, s3:GetObjectTagging",
    "readGrants, s3:GetObjectAcl",
    "checkLockAccess, s3:GetObjectRetention"
  })
  void noCopyIsPlannedIfAnAttributeCannotBeRead(String refusedMethod, String explanation) {
    String etag = fixture.bucket.putObject("source", "content", METADATA);
    ObjectStore connection = fixture.bucket.connect(fixture.world);
    ObjectStore refusing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals(refusedMethod)
                    ? CompletableFuture.failedFuture(
                        new ObjectStoreException(ObjectStoreException.Kind.REJECTED, "Refused"))
                    : TestBucket.invokeStore(connection, method, arguments));
    FileEntry file = FileEntry.newBuilder().setObjectKey("source").setEtag(etag).build();

    assertThatThrownBy(
            () ->
                fixture.world.await(
                    new CopyAttributes(
                            refusing,
                            MULTIPART_LENGTH,
                            /* assumesNoKmsContext= */ true,
                            /* needsTagRead= */ () -> true)
                        .readExpected(file, Instant.EPOCH)))
        .hasMessageContaining(explanation);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tagsAreReadOnlyUntilHeadIsKnownToCountThem(boolean headCountsTags) {
    configure(SimulatorSettings.DROPPED_HEADERS, headCountsTags ? "" : ObjectMetadata.TAGGING);
    int fileCount = 2000;
    for (int i = 0; i < fileCount; i++) {
      fixture.bucket.putObject("a/" + i, "plain");
    }
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));

    fixture.renamePath("/a", "/b");
    fixture.awaitIdle("/");

    // Each file has a fallback copy, and a copy at its new key.
    assertThat(fixture.bucket.getRequestCount(S3Operation.GET_TAGS) < fileCount)
        .isEqualTo(headCountsTags);
    assertThat(fixture.bucket.getContents().keySet()).noneMatch(key -> key.contains("staging"));
  }

  @Test
  void attributeThatTheStoreNeverHeldDoesNotBlockTheCopy() {
    configure(SimulatorSettings.DROPPED_HEADERS, "x-amz-website-redirect-location");

    putThroughClient("/file", "content", METADATA);

    fixture.assertConvergesTo(Map.of("file", "content"));
  }

  @Test
  void archivedSourceStays() {
    fixture = createProducerFixture(1);
    ObjectMetadata archived = METADATA.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER"));
    configure(SimulatorSettings.ARCHIVE_CLASSES, "GLACIER");
    putDirectly("source", "content", archived);

    fixture.renamePath("/source", "/renamed");

    assertThat(fixture.awaitIdle("/renamed")).singleElement().asString().contains("archived");
    assertThat(readAttributes("source")).isEqualTo(archived);
  }

  @Test
  void expiredRetentionIsNotRequested() {
    fixture = createProducerFixture(1);
    putDirectly(
        "source",
        "content",
        METADATA.withHeaders(Map.of(ObjectMetadata.LOCK_EXPIRY, "1960-01-01T00:00:00Z")));

    fixture.renamePath("/source", "/renamed");

    fixture.assertConvergesTo(Map.of("renamed", "content"));
    assertThat(readAttributes("renamed"))
        .isEqualTo(
            METADATA.withHeaders(
                Map.of(ObjectMetadata.LOCK_MODE, "", ObjectMetadata.LOCK_EXPIRY, "")));
  }

  @Test
  void encryptionContextComesFromTheEntry() {
    Map<String, Object> contextsByKey = new HashMap<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("copyObject")) {
            contextsByKey.put(
                (String) arguments[1],
                ((ObjectMetadata) arguments[2])
                    .headers()
                    .getOrDefault(ObjectMetadata.ENCRYPTION_CONTEXT, ""));
          }
        });
    putThroughClient(
        "/first",
        "content",
        METADATA.withHeaders(Map.of(ObjectMetadata.ENCRYPTION_CONTEXT, "e30=")));
    fixture.assertConvergesTo(Map.of("first", "content"));

    fixture.renamePath("/first", "/second");

    fixture.assertConvergesTo(Map.of("second", "content"));
    assertThat(contextsByKey).isEqualTo(Map.of("first", "e30=", "second", "e30="));
  }

  @Test
  void clientFileWithoutAttributesCostsNoFurtherRequest() {
    fixture.createDirectory("/directory");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    List<String> reads = new ArrayList<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().matches("headObject|readTags|readGrants")
              && !((String) arguments[0]).startsWith(BucketOwnership.PREFIX)) {
            reads.add(method.getName());
          }
        });
    putThroughClient("/directory/first", "content", ObjectMetadata.EMPTY);
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(reads).isEmpty();

    fixture.renamePath("/directory/first", "/directory/second");
    assertThat(fixture.awaitIdle("/")).isEmpty();

    assertThat(reads).containsExactly("headObject", "readGrants");
    assertThat(fixture.bucket.getRequestCount(S3Operation.COPY)).isEqualTo(2);
  }

  @Test
  void aclThatWasSetDirectlyOnAClientsFileSurvivesARename() {
    putThroughClient("/first", "content", ObjectMetadata.EMPTY);
    fixture.assertConvergesTo(Map.of("first", "content"));
    // The simulator has no PutObjectAcl.
    Map<String, String> grant = Map.of("x-amz-grant-read", "id=\"reader\"");
    putDirectly(
        "first",
        "content",
        fixture
            .bucket
            .awaitRequest(store -> store.headObject("first"))
            .metadata()
            .withHeaders(grant));
    fixture.renamePath("/first", "/second");
    fixture.assertConvergesTo(Map.of("second", "content"));
    assertThat(readAttributes("second").headers()).isEqualTo(grant);
  }

  @Test
  void adoptedObjectWhoseEncryptionContextIsUnknownStays() {
    putDirectly(
        "source",
        "content",
        METADATA.withHeaders(Map.of(ObjectMetadata.ENCRYPTION_CONTEXT, "e30=")));

    fixture.renamePath("/source", "/renamed");

    assertThat(fixture.awaitIdle("/renamed"))
        .singleElement()
        .asString()
        .contains("encryption context");
    assertThat(fixture.bucket.getContents()).containsKey("source").doesNotContainKey("renamed");
  }

  @ParameterizedTest
  @CsvSource({"/old/file, renamed", "/old, renamed/file"})
  void renamedKmsObjectSurvivesAnOverwriteOfItsOldKey(String source, String newKey) {
    putDirectly("old/file", "first job", METADATA);
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.renamePath(source, "/renamed");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(20));

    putDirectly("old/file", "second job", METADATA);
    fixture.world.runFor(Duration.ofMinutes(5));

    assertThat(fixture.bucket.getContents())
        .containsEntry(newKey, "first job")
        .containsEntry("old/file", "second job");
    assertThat(readAttributes(newKey)).isEqualTo(METADATA);
  }

  @Test
  @KnownIssue(id = "blocked-copy", failure = "a copy would lose any encryption context")
  void renamedKmsObjectWithoutAContextConverges() {
    putDirectly("source", "content", METADATA);

    fixture.renamePath("/source", "/renamed");

    assertThat(fixture.awaitIdle("/renamed")).isEmpty();
  }

  /** The entry of a streamed upload has the MD5 of its bytes beside its object's ETag. */
  @Test
  void streamedKmsUploadConverges() {
    FileEntry.Builder file =
        fixture.stageObject(fixture.requestLease(0), "content", NamespacePath.parse("/file"));
    String objectEtag = fixture.bucket.putObjectInParts(file.getObjectKey(), "content", METADATA);

    fixture.commitFile(
        "/file", file.setObjectEtag(objectEtag).setHasAllAttributes(true).putAllHeaders(HEADERS));

    fixture.assertConvergesTo(Map.of("file", "content"));
  }
}
