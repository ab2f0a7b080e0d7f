package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Runs the unmodified AWS SDK against the simulator without lag, and against the gateway while the
 * store lags by 90 s. Both must behave as a strongly consistent bucket.
 */
class S3EndpointsIT {
  private static final String STORE = "LISTGUARD_STORE_ENDPOINT";
  private static final String GATEWAY = "LISTGUARD_GATEWAY_ENDPOINT";

  private static LocalCluster cluster;
  private static S3Config config;
  private static String bucket;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        LocalCluster.builder(directory).setGatewayCount(1).set("cluster.partitions", "3").start();
    config = S3Config.fromEnvironment(cluster.getEnvironment());
    bucket = config.bucket();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static void setLag(String lag) throws IOException {
    try (var simulator = cluster.connectSimulator()) {
      simulator.configure(
          Map.of(
              "simulator.list-lag",
              lag,
              "simulator.delete-lag",
              lag,
              "simulator.overwrite-lag",
              lag));
    }
  }

  private static StaticCredentialsProvider createCredentials(String secretKey) {
    return StaticCredentialsProvider.create(
        AwsBasicCredentials.create(config.accessKey(), secretKey));
  }

  private static S3Client connect(String endpoint) throws IOException {
    setLag(endpoint.equals(GATEWAY) ? "90s" : "0s");
    return S3Client.builder()
        .endpointOverride(URI.create(cluster.getEnvironment().get(endpoint)))
        .region(Region.US_EAST_1)
        .credentialsProvider(createCredentials(config.secretKey()))
        .build();
  }

  private static String putText(S3Client s3, String key, String text) {
    return s3.putObject(
            put -> put.bucket(bucket).key(key).metadata(Map.of("owner", "job")),
            RequestBody.fromString(text))
        .eTag();
  }

  private static List<String> listKeys(S3Client s3, String prefix) {
    return s3
        .listObjectsV2Paginator(
            list -> list.bucket(bucket).prefix(prefix).maxKeys(2).encodingType("url"))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  private static void assertStatus(int expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(expected));
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, GATEWAY})
  void listsAndDeletesUnusualKeysInByteOrder(String endpoint) throws IOException {
    String prefix = endpoint + "/list/";
    List<String> keys =
        Stream.of("%2F +=;", "<a>&\"\r", "a.b", "a/b", "a/c/d", "a0", "￮", "😀")
            .map(prefix::concat)
            .toList();
    try (S3Client s3 = connect(endpoint)) {
      keys.forEach(key -> putText(s3, key, key));
      assertThat(listKeys(s3, prefix)).isEqualTo(keys);
      assertThat(
              s3.listObjects(list -> list.bucket(bucket).prefix(prefix).marker(keys.get(0)))
                  .contents())
          .extracting(S3Object::key)
          .isEqualTo(keys.subList(1, 8));
      assertThat(
              s3.listObjectsV2Paginator(
                      list -> list.bucket(bucket).prefix(prefix + "a").delimiter("/").maxKeys(1))
                  .commonPrefixes())
          .extracting(CommonPrefix::prefix)
          .containsExactly(prefix + "a/");

      var objects = keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
      assertThat(
              s3.deleteObjects(
                      request -> request.bucket(bucket).delete(delete -> delete.objects(objects)))
                  .deleted())
          .hasSameSizeAs(keys);
      assertThat(
              s3.listObjectsV2(
                      list -> list.bucket(bucket).prefix(endpoint + "/list").delimiter("/"))
                  .keyCount())
          .isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, GATEWAY})
  void aKeyThatXmlCannotHoldIsNeverListedAsAnother(String endpoint) throws IOException {
    String prefix = endpoint + "/control/";
    try (S3Client s3 = connect(endpoint)) {
      putText(s3, prefix + "\1", "text");
      assertThat(listKeys(s3, prefix)).containsExactly(prefix + "\1");
      assertThatThrownBy(() -> s3.listObjectsV2(list -> list.bucket(bucket).prefix(prefix)))
          .hasMessageContaining("XML");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, GATEWAY})
  void readsAndCopiesConditionally(String endpoint) throws IOException {
    String key = endpoint + "/read";
    try (S3Client s3 = connect(endpoint)) {
      String oldEtag = putText(s3, key, "old");
      String etag = putText(s3, key, "0123456789");
      assertThat(
              s3.getObjectAsBytes(
                      get -> get.bucket(bucket).key(key).ifMatch(etag).range("bytes=2-4"))
                  .asUtf8String())
          .isEqualTo("234");
      assertStatus(
          412, () -> s3.getObjectAsBytes(get -> get.bucket(bucket).key(key).ifMatch(oldEtag)));
      assertStatus(
          304, () -> s3.getObjectAsBytes(get -> get.bucket(bucket).key(key).ifNoneMatch(etag)));
      assertStatus(
          416, () -> s3.getObjectAsBytes(get -> get.bucket(bucket).key(key).range("bytes=10-")));
      assertStatus(404, () -> s3.getObjectAsBytes(get -> get.bucket(bucket).key(endpoint)));
      assertStatus(
          403,
          () ->
              s3.getObjectAsBytes(
                  get ->
                      get.bucket(bucket)
                          .key(key)
                          .overrideConfiguration(
                              call -> call.credentialsProvider(createCredentials("wrong")))));
      assertStatus(
          412,
          () ->
              s3.copyObject(
                  copy ->
                      copy.sourceBucket(bucket)
                          .sourceKey(key)
                          .destinationBucket(bucket)
                          .destinationKey(key + 2)
                          .copySourceIfMatch(oldEtag)));

      s3.copyObject(
          copy ->
              copy.sourceBucket(bucket)
                  .sourceKey(key)
                  .destinationBucket(bucket)
                  .destinationKey(key + 2));
      assertThat(s3.headObject(head -> head.bucket(bucket).key(key + 2)).metadata())
          .isEqualTo(Map.of("owner", "job"));
    }
    try (var presigner =
            S3Presigner.builder()
                .endpointOverride(URI.create(cluster.getEnvironment().get(endpoint)))
                .region(Region.US_EAST_1)
                .credentialsProvider(createCredentials(config.secretKey()))
                .build();
        InputStream body =
            presigner
                .presignGetObject(
                    sign ->
                        sign.signatureDuration(Duration.ofMinutes(1))
                            .getObjectRequest(get -> get.bucket(bucket).key(key)))
                .url()
                .openStream()) {
      assertThat(body).hasContent("0123456789");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, GATEWAY})
  void joinsUploadedAndCopiedParts(String endpoint) throws IOException {
    String key = endpoint + "/parts";
    byte[] content = new byte[20 << 20];
    new Random(1).nextBytes(content);
    int boundary = 6_000_001;
    try (S3Client s3 = connect(endpoint)) {
      s3.putObject(put -> put.bucket(bucket).key(key + "-source"), RequestBody.fromBytes(content));
      String id =
          s3.createMultipartUpload(create -> create.bucket(bucket).key(key).contentType("a/b"))
              .uploadId();
      String first =
          s3.uploadPart(
                  part -> part.bucket(bucket).key(key).uploadId(id).partNumber(1),
                  RequestBody.fromBytes(Arrays.copyOf(content, boundary)))
              .eTag();
      String second =
          s3.uploadPartCopy(
                  part ->
                      part.destinationBucket(bucket)
                          .destinationKey(key)
                          .uploadId(id)
                          .partNumber(2)
                          .sourceBucket(bucket)
                          .sourceKey(key + "-source")
                          .copySourceRange("bytes=" + boundary + "-" + (content.length - 1)))
              .copyPartResult()
              .eTag();
      s3.completeMultipartUpload(
          complete ->
              complete
                  .bucket(bucket)
                  .key(key)
                  .uploadId(id)
                  .multipartUpload(
                      upload ->
                          upload.parts(
                              CompletedPart.builder().partNumber(1).eTag(first).build(),
                              CompletedPart.builder().partNumber(2).eTag(second).build())));

      var object = s3.getObjectAsBytes(get -> get.bucket(bucket).key(key));
      assertThat(Arrays.mismatch(object.asByteArrayUnsafe(), content)).isEqualTo(-1);
      assertThat(object.response().contentType()).isEqualTo("a/b");
    }
  }

  @Test
  void gatewayWritesConditionallyAndKeepsASnapshotAcrossARename() throws IOException {
    try (S3Client s3 = connect(GATEWAY)) {
      String etag = putText(s3, "job/temporary/1", "1");
      putText(s3, "job/temporary/2", "2");
      assertStatus(
          412,
          () ->
              s3.putObject(
                  put -> put.bucket(bucket).key("job/temporary/1").ifNoneMatch("*"),
                  RequestBody.empty()));
      assertStatus(
          412,
          () ->
              s3.putObject(
                  put -> put.bucket(bucket).key("job/temporary/2").ifMatch(etag),
                  RequestBody.empty()));
      assertStatus(400, () -> putText(s3, "job//x", ""));
      String token =
          s3.listObjectsV2(list -> list.bucket(bucket).prefix("job/temporary/").maxKeys(1))
              .nextContinuationToken();

      s3.renameObject(
          rename -> rename.bucket(bucket).renameSource("job/temporary/").key("job/output/"));

      assertThat(listKeys(s3, "job/")).containsExactly("job/output/1", "job/output/2");
      assertThat(
              s3.listObjectsV2(
                      list -> list.bucket(bucket).prefix("job/temporary/").continuationToken(token))
                  .contents())
          .extracting(S3Object::key)
          .containsExactly("job/temporary/2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, GATEWAY})
  void deleteOfAMissingKeyKeepsADirectoryMarker(String endpoint) throws IOException {
    String marker = endpoint + "/marker/";
    try (S3Client s3 = connect(endpoint)) {
      putText(s3, marker + "deleted", "");
      s3.deleteObject(delete -> delete.bucket(bucket).key(marker + "deleted"));
      putText(s3, marker, "");
      for (String name : List.of("deleted", "_SUCCESS", "a/", "a/b/c")) {
        s3.deleteObject(delete -> delete.bucket(bucket).key(marker + name));
        assertThat(s3.headObject(head -> head.bucket(bucket).key(marker)).contentLength()).isZero();
      }
    }
  }

  @Test
  void repeatedDeleteRemovesTheParentsThatTheFirstOneLeft() throws IOException {
    try (S3Client s3 = connect(GATEWAY);
        var client = ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      putText(s3, "emptied/a/b/file", "");
      client.delete("/emptied/a/b/file", DeleteMode.FILE);
      client.delete("/emptied/a/b", DeleteMode.EMPTY_DIRECTORY);
      s3.deleteObject(delete -> delete.bucket(bucket).key("emptied/a/b/file"));
      assertStatus(404, () -> s3.headObject(head -> head.bucket(bucket).key("emptied/")));
    }
  }

  @Test
  void storeEnforcesDeadlinesAndKeepsObjectsAcrossACrash() throws IOException {
    setLag("0s");
    try (ObjectStore store = new S3ObjectStore(config)) {
      Instant now = store.readClock().join();
      for (int i = 0; i < 8; i++) {
        store
            .putObject(
                "kept/" + i,
                ByteBuffer.allocate(i * 10_000),
                ObjectMetadata.EMPTY,
                now.plusSeconds(60))
            .join();
      }
      assertThatThrownBy(store.deleteObjects(List.of("kept/0"), now.minusSeconds(1))::join)
          .matches(
              failure -> ObjectStoreException.hasKind(failure, ObjectStoreException.Kind.EXPIRED));
      MultipartUpload upload = store.createUpload("pending/é +", ObjectMetadata.EMPTY, null).join();
      assertThat(store.listUploads("pending/", null).join().uploads())
          .extracting(UploadPage.PendingUpload::upload)
          .containsExactly(upload);
    }
    for (ClusterProcess process : cluster.getProcesses(ProcessRole.STORE)) {
      process.kill();
    }
    cluster.start();
    try (S3Client s3 = connect(STORE)) {
      assertThat(listKeys(s3, "kept/")).hasSize(8);
      assertThat(s3.getObjectAsBytes(get -> get.bucket(bucket).key("kept/7")).asByteArray())
          .hasSize(70_000);
    }
  }
}
