package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.client.CreateOptions;
import io.listguard.objectstore.ObjectMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Every attribute is returned as it was written, by whichever writer. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class GatewayAttributesIT {
  private static final Map<String, String> CONTENT =
      Map.of(
          "content-type", "text/csv",
          "content-encoding", "gzip",
          "content-language", "de",
          "content-disposition", "attachment; filename=\"a b\"",
          "cache-control", "max-age=60",
          "expires", "Tue, 01 Jan 2030 00:00:00 GMT",
          "x-amz-meta-owner", "job",
          "x-amz-meta-base64", "=?UTF-8?B?w6k=?=",
          "x-amz-meta-quoted", "=?UTF-8?Q?=C3=A9?=");
  private static final Map<String, String> TAGS = Map.of("x-amz-tagging", "a%20b=c%26d");
  private static final Map<String, String> STORAGE =
      Map.of(
          "x-amz-storage-class", "STANDARD_IA",
          "x-amz-server-side-encryption", "aws:kms",
          "x-amz-server-side-encryption-aws-kms-key-id", "key-1");
  private static final Map<String, String> ALL = merge(CONTENT, merge(TAGS, STORAGE));

  private static GatewayFixture fixture;
  private static S3Client s3;
  private static String bucket;

  /** A direct writer's KMS object is copied only with {@code reconciler.assume-no-kms-context}. */
  @Parameter boolean producerUsesKms;

  @BeforeParameterizedClassInvocation
  static void startCluster(boolean producerUsesKms, @TempDir Path directory) throws IOException {
    fixture =
        GatewayFixture.start(
            LocalCluster.builder(directory)
                .set("reconciler.assume-no-kms-context", String.valueOf(producerUsesKms)));
    s3 = fixture.gateway();
    bucket = fixture.bucket();
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    fixture.close();
  }

  private static Map<String, String> merge(Map<String, String> first, Map<String, String> second) {
    Map<String, String> merged = new TreeMap<>(first);
    merged.putAll(second);
    return merged;
  }

  private static AwsRequestOverrideConfiguration toOverride(Map<String, String> headers) {
    return AwsRequestOverrideConfiguration.builder()
        .headers(Maps.transformValues(headers, List::of))
        .build();
  }

  private static void putObject(S3Client endpoint, String key, int length) {
    putObject(endpoint, key, length, ALL);
  }

  private static void putObject(
      S3Client endpoint, String key, int length, Map<String, String> attributes) {
    endpoint.putObject(
        put ->
            put.bucket(bucket)
                .key(key)
                .contentEncoding("gzip")
                .overrideConfiguration(
                    toOverride(
                        Maps.filterKeys(attributes, name -> !name.equals("content-encoding")))),
        RequestBody.fromBytes(new byte[length]));
  }

  private static void copyObject(String source, String key, Map<String, String> headers) {
    s3.copyObject(
        copy ->
            copy.sourceBucket(bucket)
                .sourceKey(source)
                .destinationBucket(bucket)
                .destinationKey(key)
                .overrideConfiguration(toOverride(headers)));
  }

  private static Map<String, String> getAttributeHeaders(SdkResponse response) {
    Map<String, String> headers = new HashMap<>();
    response.sdkHttpResponse().forEachHeader((name, values) -> headers.put(name, values.get(0)));
    headers.keySet().removeIf(name -> !ALL.containsKey(name) && !name.startsWith("x-amz-"));
    headers.remove("x-amz-request-id");
    return headers;
  }

  /** Returns the attributes that HEAD, GET and GetObjectTagging agree on. */
  private static Map<String, String> readAttributes(S3Client endpoint, String key) {
    Map<String, String> headers =
        getAttributeHeaders(endpoint.headObject(head -> head.bucket(bucket).key(key)));
    assertThat(
            getAttributeHeaders(
                endpoint.getObjectAsBytes(get -> get.bucket(bucket).key(key)).response()))
        .isEqualTo(headers);
    var tags = endpoint.getObjectTagging(get -> get.bucket(bucket).key(key)).tagSet();
    assertThat(headers.remove("x-amz-tagging-count")).isEqualTo(tags.isEmpty() ? null : "1");
    tags.forEach(
        tag ->
            headers.put(
                "x-amz-tagging",
                (tag.key() + "=" + tag.value()).replace(" ", "%20").replace("&", "%26")));
    return headers;
  }

  private static void assertConvergedAttributes(String key) throws Exception {
    assertConvergedAttributes(key, ALL);
  }

  private static void assertConvergedAttributes(String key, Map<String, String> expected)
      throws Exception {
    fixture.awaitConverged("/" + key.substring(0, key.lastIndexOf('/')));
    assertThat(readAttributes(s3, key)).as(key).isEqualTo(expected);
    assertThat(
            Maps.filterKeys(
                readAttributes(fixture.store(), key), name -> !name.endsWith("listguard-claim")))
        .as(key)
        .isEqualTo(expected);
  }

  @Test
  void everyKindOfWriteKeepsItsAttributes() throws Exception {
    putObject(s3, "written/empty", 0);
    putObject(s3, "written/small", 1);
    putObject(s3, "written/streamed", 17 << 20);
    String key = "written/multipart";
    String id =
        s3.createMultipartUpload(
                create -> create.bucket(bucket).key(key).overrideConfiguration(toOverride(ALL)))
            .uploadId();
    String etag =
        s3.uploadPart(
                part -> part.bucket(bucket).key(key).uploadId(id).partNumber(1),
                RequestBody.fromString("part"))
            .eTag();
    s3.completeMultipartUpload(
        complete ->
            complete
                .bucket(bucket)
                .key(key)
                .uploadId(id)
                .multipartUpload(
                    upload ->
                        upload.parts(CompletedPart.builder().partNumber(1).eTag(etag).build())));
    for (String name : List.of("empty", "small", "streamed", "multipart")) {
      assertThat(readAttributes(s3, "written/" + name)).as(name).isEqualTo(ALL);
      assertConvergedAttributes("written/" + name);
    }
    // The root also waits for the lease of the multipart upload.
    fixture.awaitConverged("/");
  }

  @Test
  void stagingObjectsAreEncryptedButNotCold() {
    putObject(s3, "staged/empty", 0);
    putObject(s3, "staged/small", 2);
    var staged =
        fixture
            .store()
            .listObjectsV2(list -> list.bucket(bucket).prefix(".listguard/staging/"))
            .contents()
            .stream()
            .filter(object -> object.size() == 0 || object.size() == 2)
            .toList();
    assertThat(staged).extracting(object -> object.size()).contains(0L, 2L);
    staged.forEach(
        object ->
            assertThat(readAttributes(fixture.store(), object.key()))
                .containsAllEntriesOf(Maps.filterKeys(STORAGE, name -> name.contains("encryption")))
                .containsEntry("x-amz-meta-listguard-class", "STANDARD_IA")
                .doesNotContainKey("x-amz-storage-class"));
  }

  @Test
  void copyFollowsItsDirectives() {
    putObject(s3, "copied/source", 1);
    copyObject(
        "copied/source",
        "copied/default",
        Map.of("content-language", "ignored", "x-amz-object-annotation-directive", "EXCLUDE"));
    assertThat(readAttributes(s3, "copied/default")).isEqualTo(merge(CONTENT, TAGS));
    copyObject(
        "copied/source",
        "copied/tags",
        merge(STORAGE, Map.of("x-amz-tagging-directive", "REPLACE")));
    assertThat(readAttributes(s3, "copied/tags")).isEqualTo(merge(CONTENT, STORAGE));
    copyObject(
        "copied/source",
        "copied/source",
        Map.of("x-amz-metadata-directive", "REPLACE", "content-type", "a/b"));
    assertThat(readAttributes(s3, "copied/source"))
        .isEqualTo(merge(TAGS, Map.of("content-type", "a/b")));
  }

  @Test
  void directObjectKeepsItsAttributesThroughImportRenameAndCopy() throws Exception {
    Map<String, String> storage =
        producerUsesKms
            ? STORAGE
            : Map.of(
                "x-amz-storage-class", "STANDARD_IA", "x-amz-server-side-encryption", "AES256");
    Map<String, String> attributes = merge(CONTENT, merge(TAGS, storage));
    for (String directory : List.of("adopted", "imported")) {
      putObject(fixture.store(), directory + "/file", 1, attributes);
      if (directory.equals("imported")) {
        fixture.importDirectory("/imported");
      }
      assertThat(readAttributes(s3, directory + "/file")).isEqualTo(attributes);
      fixture.client().rename("/" + directory + "/file", "/" + directory + "/renamed");
      assertThat(readAttributes(s3, directory + "/renamed")).isEqualTo(attributes);
      assertConvergedAttributes(directory + "/renamed", attributes);
      copyObject(directory + "/renamed", directory + "/copy", STORAGE);
      assertConvergedAttributes(directory + "/copy");
      ObjectMetadata metadata = fixture.client().readMetadata("/" + directory + "/renamed");
      assertThat(metadata.userMetadata())
          .containsEntry("base64", "é")
          .containsOnlyKeys("owner", "base64", "quoted");
      assertThat(metadata.headers()).containsAllEntriesOf(merge(TAGS, storage));
    }
  }

  @Test
  void writtenFileNeedsNoObjectForItsAttributes() throws IOException {
    fixture
        .client()
        .put(
            "/indexed",
            new byte[1],
            CreateOptions.OVERWRITE.withContentType("a/b").withUserMetadata(Map.of("name", "日\n")));
    for (ClusterProcess process : fixture.cluster().getProcesses(ProcessRole.STORE)) {
      process.pause();
    }
    try {
      assertThat(s3.headObject(head -> head.bucket(bucket).key("indexed")).metadata())
          .isEqualTo(Map.of("name", "=?UTF-8?B?5pelCg==?="));
    } finally {
      for (ClusterProcess process : fixture.cluster().getProcesses(ProcessRole.STORE)) {
        process.resume();
      }
    }
  }
}
