package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import io.listguard.client.ClientBuilder;
import io.listguard.client.CreateOptions;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The gateway honors or refuses every input that changes the meaning of a request. */
class GatewayRequestsIT {
  private static GatewayFixture fixture;
  private static S3Client s3;
  private static String bucket;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = GatewayFixture.start(directory);
    s3 = fixture.gateway();
    bucket = fixture.bucket();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  private static String putText(String key, String text) {
    return s3.putObject(put -> put.bucket(bucket).key(key), RequestBody.fromString(text)).eTag();
  }

  private static String readText(String key) {
    return readText(key, get -> {});
  }

  private static String readText(String key, Consumer<GetObjectRequest.Builder> options) {
    return s3.getObjectAsBytes(options.andThen(get -> get.bucket(bucket).key(key))).asUtf8String();
  }

  private static void assertError(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e ->
                assertThat(e.awsErrorDetails().errorCode())
                    .as(e.getMessage())
                    .isEqualTo(expectedCode));
  }

  /** Uploads one part, and returns the request that completes the upload. */
  private static CompleteMultipartUploadRequest uploadText(String key, String text) {
    String id =
        s3.createMultipartUpload(
                create -> create.bucket(bucket).key(key).checksumAlgorithm("CRC32"))
            .uploadId();
    var part =
        s3.uploadPart(
            put -> put.bucket(bucket).key(key).uploadId(id).partNumber(1),
            RequestBody.fromString(text));
    assertThat(part.checksumCRC32()).isNotEmpty();
    return CompleteMultipartUploadRequest.builder()
        .bucket(bucket)
        .key(key)
        .uploadId(id)
        .multipartUpload(
            upload ->
                upload.parts(
                    CompletedPart.builder()
                        .partNumber(1)
                        .eTag(part.eTag())
                        .checksumCRC32(part.checksumCRC32())
                        .build()))
        .build();
  }

  private static CompleteMultipartUploadRequest changePart(
      CompleteMultipartUploadRequest request, Consumer<CompletedPart.Builder> change) {
    CompletedPart part = request.multipartUpload().parts().get(0).copy(change);
    return request.copy(changed -> changed.multipartUpload(upload -> upload.parts(part)));
  }

  @ParameterizedTest
  @CsvSource({
    "x-amz-server-side-encryption-customer-algorithm,AES256,NotImplemented",
    "x-amz-server-side-encryption,none,InvalidArgument",
    "x-amz-server-side-encryption-aws-kms-key-id,key,InvalidArgument",
    "x-amz-object-lock-legal-hold,ON,NotImplemented",
    "x-amz-write-offset-bytes,3,NotImplemented",
    "x-amz-acl,public-read,NotImplemented",
    "x-amz-grant-read,id=1,NotImplemented",
    "x-amz-future-feature,1,NotImplemented",
    "x-amz-storage-class,GLACIER,InvalidStorageClass",
    "x-amz-tagging,a=1&a=2,InvalidTag",
    "x-amz-expected-bucket-owner,1,AccessDenied",
    "x-amz-checksum-crc64nvme,AAAAAAAAAAA=,BadDigest",
    "x-amz-checksum-xxhash64,AAAAAAAAAAA=,NotImplemented",
    "if-none-match,etag,NotImplemented",
    "if-unmodified-since,'Mon, 01 Jan 2001 00:00:00 GMT',NotImplemented",
    "content-range,bytes 3-5/6,NotImplemented"
  })
  void refusedWriteKeepsTheObject(String header, String value, String expectedCode) {
    putText("refused", "old");
    assertError(
        expectedCode,
        () ->
            s3.putObject(
                put ->
                    put.bucket(bucket)
                        .key("refused")
                        .overrideConfiguration(call -> call.putHeader(header, value)),
                RequestBody.fromString("new")));
    assertThat(readText("refused")).isEqualTo("old");
  }

  @Test
  void unknownSubresourceIsNotTakenForTheObject() {
    putText("subresource", "old");
    assertError(
        "NotImplemented",
        () ->
            s3.deleteObject(
                delete ->
                    delete
                        .bucket(bucket)
                        .key("subresource")
                        .overrideConfiguration(call -> call.putRawQueryParameter("future", ""))));
    assertError("NotImplemented", () -> s3.getBucketWebsite(get -> get.bucket(bucket)));
    assertError("NotImplemented", () -> readText("subresource", get -> get.versionId("1")));
    assertThat(
            readText(
                "subresource",
                get -> get.versionId("null").expectedBucketOwner(GatewayFixture.OWNER)))
        .isEqualTo("old");
  }

  @Test
  void readHonorsOverridesValidatorsAndPartNumbers() throws IOException {
    String etag = putText("read", "0123");
    var response =
        s3.getObjectAsBytes(
                get ->
                    get.bucket(bucket)
                        .key("read")
                        .responseContentType("a/b")
                        .responseContentDisposition("inline"))
            .response();
    assertThat(List.of(response.contentType(), response.contentDisposition()))
        .containsExactly("a/b", "inline");
    assertThat(
            readText(
                "read",
                get ->
                    get.range("bytes=2-")
                        .overrideConfiguration(call -> call.putHeader("if-range", etag))))
        .isEqualTo("23");
    assertThat(
            readText(
                "read",
                get ->
                    get.range("bytes=2-")
                        .overrideConfiguration(call -> call.putHeader("if-range", "\"old\""))))
        .isEqualTo("0123");
    assertThat(readText("read", get -> get.partNumber(1))).isEqualTo("0123");
    assertError("InvalidPartNumber", () -> readText("read", get -> get.partNumber(2)));

    try (var output = fixture.client().create("/parts", CreateOptions.OVERWRITE)) {
      output.write(new byte[ClientBuilder.DEFAULT_PART_SIZE + 1]);
    }
    assertError("NotImplemented", () -> readText("parts", get -> get.partNumber(1)));
  }

  @Test
  void copyRefusesAnotherVersionAndARangeOutsideItsSource() {
    putText("copy/source", "0123");
    assertError(
        "NotImplemented",
        () ->
            s3.copyObject(
                copy ->
                    copy.sourceBucket(bucket)
                        .sourceKey("copy/source")
                        .sourceVersionId("1")
                        .destinationBucket(bucket)
                        .destinationKey("copy/target")));
    String id =
        s3.createMultipartUpload(create -> create.bucket(bucket).key("copy/target")).uploadId();
    for (String range : List.of("bytes=2-1", "bytes=0-4", "bytes=1-", "0-1")) {
      assertError(
          range.equals("bytes=0-4") ? "InvalidRange" : "InvalidArgument",
          () ->
              s3.uploadPartCopy(
                  copy ->
                      copy.sourceBucket(bucket)
                          .sourceKey("copy/source")
                          .destinationBucket(bucket)
                          .destinationKey("copy/target")
                          .uploadId(id)
                          .partNumber(1)
                          .copySourceRange(range)));
    }
  }

  @Test
  void completionIsVerifiedAndIdempotent() {
    var completion = uploadText("completed", "first").copy(request -> request.ifNoneMatch("*"));
    assertError(
        "InvalidPart",
        () ->
            s3.completeMultipartUpload(
                changePart(completion, part -> part.checksumCRC32("AAAAAA=="))));
    assertError(
        "NotImplemented",
        () ->
            s3.completeMultipartUpload(
                completion.copy(request -> request.checksumCRC32("AAAAAA=="))));
    assertError(
        "InvalidRequest",
        () -> s3.completeMultipartUpload(completion.copy(request -> request.mpuObjectSize(4L))));
    String etag =
        s3.completeMultipartUpload(completion.copy(request -> request.mpuObjectSize(5L))).eTag();
    assertThat(s3.completeMultipartUpload(completion).eTag()).isEqualTo(etag);

    // Equal content does not make another upload the winner.
    var loser = uploadText("completed", "first").copy(request -> request.ifNoneMatch("*"));
    assertError("PreconditionFailed", () -> s3.completeMultipartUpload(loser));
    assertError("PreconditionFailed", () -> s3.completeMultipartUpload(loser));

    var unconditional = completion.copy(request -> request.ifNoneMatch(null));
    assertError(
        "NoSuchUpload",
        () ->
            s3.completeMultipartUpload(
                changePart(unconditional, part -> part.eTag("0").checksumCRC32(null))));
    putText("completed", "second");
    assertError("NoSuchUpload", () -> s3.completeMultipartUpload(unconditional));
    assertThat(readText("completed")).isEqualTo("second");
  }

  @Test
  void deleteHonorsItsCondition() {
    String etag = putText("deleted/a", "a");
    putText("deleted/b", "b");
    assertError(
        "PreconditionFailed",
        () -> s3.deleteObject(delete -> delete.bucket(bucket).key("deleted/b").ifMatch(etag)));
    assertError(
        "NotImplemented",
        () -> s3.deleteObject(delete -> delete.bucket(bucket).key("deleted/b").ifMatchSize(2L)));
    var objects =
        List.of("deleted/a", "deleted/b", "deleted/c").stream()
            .map(key -> ObjectIdentifier.builder().key(key).eTag(etag).build())
            .toList();
    var result =
        s3.deleteObjects(
            request -> request.bucket(bucket).delete(delete -> delete.objects(objects)));
    assertThat(result.deleted()).extracting(DeletedObject::key).containsExactly("deleted/a");
    assertThat(result.errors())
        .extracting(S3Error::code)
        .containsExactly("PreconditionFailed", "NoSuchKey");
    assertThat(readText("deleted/b")).isEqualTo("b");
    s3.deleteObject(delete -> delete.bucket(bucket).key("deleted/b").ifMatch("*"));
    assertThat(
            s3.listObjectsV2(list -> list.bucket(bucket).prefix("deleted").delimiter("/"))
                .keyCount())
        .isZero();
  }

  @Test
  void renameHonorsItsConditionAndItsWholeSource() {
    String sourceEtag = putText("rename/a#1?b", "source");
    putText("rename/a", "other");
    String etag = putText("rename/target", "target");
    assertError(
        "PreconditionFailed",
        () ->
            s3.renameObject(
                rename ->
                    rename
                        .bucket(bucket)
                        .renameSource("rename/a")
                        .key("rename/target")
                        .destinationIfMatch(sourceEtag)));
    assertError(
        "NotImplemented",
        () ->
            s3.renameObject(
                rename ->
                    rename
                        .bucket(bucket)
                        .renameSource("rename/a")
                        .key("rename/target")
                        .sourceIfUnmodifiedSince(Instant.EPOCH)));
    s3.renameObject(
        rename ->
            rename
                .bucket(bucket)
                .renameSource("rename/a#1?b")
                .key("rename/target")
                .destinationIfMatch(etag));
    assertThat(List.of(readText("rename/target"), readText("rename/a")))
        .containsExactly("source", "other");
  }

  @Test
  void directoryIsCreatedOnceUnderACondition() {
    ThrowingCallable create =
        () ->
            s3.putObject(
                put -> put.bucket(bucket).key("lock/a/").ifNoneMatch("*"), RequestBody.empty());
    assertThatCode(create).doesNotThrowAnyException();
    assertError("PreconditionFailed", create);
    assertError(
        "InvalidArgument",
        () -> s3.createMultipartUpload(upload -> upload.bucket(bucket).key("lock/b/")));
  }

  @Test
  void keyThatARenameLengthenedIsReadAndDeleted() {
    String suffix = "/" + "é".repeat(400);
    String directory = "d".repeat(900);
    // The rename would be refused if the index had this key.
    fixture
        .store()
        .putObject(put -> put.bucket(bucket).key("short" + suffix), RequestBody.fromString("text"));
    s3.renameObject(rename -> rename.bucket(bucket).renameSource("short/").key(directory + "/"));
    assertThat(readText(directory + suffix)).isEqualTo("text");
    assertError("KeyTooLongError", () -> putText(directory + suffix, "new"));
    s3.deleteObject(delete -> delete.bucket(bucket).key(directory + suffix));
    assertError("NoSuchKey", () -> readText(directory + suffix));
  }

  @Test
  void bucketIsListedAndLocated() {
    assertThat(s3.listBuckets().buckets()).extracting(Bucket::name).containsExactly(bucket);
    assertThat(s3.listBuckets(list -> list.prefix(bucket + "x")).buckets()).isEmpty();
    assertThat(s3.getBucketLocation(get -> get.bucket(bucket)).locationConstraintAsString())
        .isEmpty();
    assertThat(s3.getBucketVersioning(get -> get.bucket(bucket)).status()).isNull();
    assertThat(s3.headBucket(head -> head.bucket(bucket)).bucketRegion()).isEqualTo("us-east-1");
  }

  private static List<String> listKeys(String prefix) {
    return s3.listObjectsV2(list -> list.bucket(bucket).prefix(prefix)).contents().stream()
        .map(S3Object::key)
        .toList();
  }

  private static void renameKey(String source, String destination) {
    s3.renameObject(rename -> rename.bucket(bucket).renameSource(source).key(destination));
  }

  private static void deleteKey(String key) {
    s3.deleteObject(delete -> delete.bucket(bucket).key(key));
  }

  /** Returns a request whose head the gateway has accepted, and that waits for its body. */
  private static RawS3Request startRequest(
      String method, String key, Map<String, String> headers, int contentLength)
      throws IOException {
    var allHeaders = new HashMap<>(headers);
    allHeaders.put("expect", "100-continue");
    var request = new RawS3Request(fixture.cluster(), method, key, allHeaders, contentLength);
    assertThat(request.readStatus()).isEqualTo(100);
    // Later requests then get a later timestamp than this one.
    assertThat(listKeys("absent/")).isEmpty();
    return request;
  }

  /** Repeats a request without a body while it answers 503, as an SDK does. */
  private static void assertStatus(
      int expectedStatus, String method, String key, Map<String, String> headers) {
    int status =
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> {
                  try (var request = new RawS3Request(fixture.cluster(), method, key, headers, 0)) {
                    return request.readStatus();
                  }
                },
                received -> received != 503);
    assertThat(status).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "put, put",
    "put, delete",
    "put, rename",
    "put, delete-absent",
    "copy, put",
    "copy, delete",
    "copy, rename",
    "delete, put",
    "rename, put"
  })
  void delayedRequestUndoesNoLaterCall(String delayedCall, String laterCall) throws IOException {
    String prefix = "delayed-" + delayedCall + "-" + laterCall + "/";
    String key = prefix + "old/file";
    putText(prefix + "source", "source");
    if (!laterCall.equals("delete-absent")) {
      putText(key, "version 1");
    }
    Map<String, String> headers =
        switch (delayedCall) {
          case "copy" -> Map.of("x-amz-copy-source", bucket + "/" + prefix + "source");
          case "rename" -> Map.of("x-amz-rename-source", prefix + "source");
          default -> Map.of();
        };
    try (var delayed =
        startRequest(delayedCall.equals("delete") ? "DELETE" : "PUT", key, headers, 1)) {
      switch (laterCall) {
        case "put" -> putText(key, "version 2");
        case "rename" -> renameKey(prefix + "old/", prefix + "new/");
        default -> deleteKey(key);
      }
      List<String> expectedKeys = listKeys(prefix);
      delayed.sendBytes(new byte[1]);
      assertThat(delayed.readStatus()).isIn(200, 204, 503);
      assertThat(listKeys(prefix)).isEqualTo(expectedKeys);
    }
    if (laterCall.equals("put")) {
      assertThat(readText(key)).isEqualTo("version 2");
    }
  }

  @Test
  void copyGetsItsStatusWhileTheStoreIsPaused() throws IOException {
    putText("early/source", "content");
    ClusterProcess store = fixture.cluster().getProcesses(ProcessRole.STORE).get(0);
    var headers = Map.of("x-amz-copy-source", bucket + "/early/source", "connection", "close");
    store.pause();
    try (var copy = new RawS3Request(fixture.cluster(), "PUT", "early/copy", headers, 0)) {
      assertThat(copy.readStatus()).isEqualTo(200);
      store.resume();
      assertThat(copy.skipBody()).isPositive();
    } finally {
      store.resume();
    }
    assertThat(readText("early/copy")).isEqualTo("content");
  }

  @Test
  void retriedRenameAppliesOnce() {
    var headers = Map.of("x-amz-rename-source", "token/job/file", "x-amz-client-token", "commit-1");
    putText("token/job/file", "first job");
    assertStatus(200, "PUT", "token/result", headers);
    assertStatus(200, "PUT", "token/result", headers);
    putText("token/job/file", "second job");
    assertStatus(200, "PUT", "token/result", headers);
    assertThat(readText("token/result")).isEqualTo("first job");
    assertThat(readText("token/job/file")).isEqualTo("second job");
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPLACE", "MERGE"})
  void retriedRenameOntoADirectoryAppliesOnce(String mode) {
    var headers =
        Map.of(
            "x-amz-rename-source",
            mode + "/job/",
            "x-amz-client-token",
            "commit-1",
            "x-amz-listguard-rename-mode",
            mode);
    putText(mode + "/table/old", "old");
    putText(mode + "/job/first", "first job");
    assertStatus(200, "PUT", mode + "/table/", headers);
    assertStatus(200, "PUT", mode + "/table/", headers);
    putText(mode + "/job/second", "second job");
    assertStatus(200, "PUT", mode + "/table/", headers);
    assertThat(listKeys(mode + "/job/")).containsExactly(mode + "/job/second");
    assertThat(readText(mode + "/table/first")).isEqualTo("first job");
  }

  @Test
  void renameModeExcludesAConditionAndOtherValues() {
    putText("mode/table/old", "old");
    putText("mode/job/new", "new");
    String source = "x-amz-rename-source";
    String mode = "x-amz-listguard-rename-mode";
    assertStatus(
        400,
        "PUT",
        "mode/table/",
        Map.of(source, "mode/job/", mode, "REPLACE", "if-none-match", "*"));
    assertStatus(400, "PUT", "mode/table/", Map.of(source, "mode/job/", mode, "yes"));
    assertStatus(400, "PUT", "mode/table/", Map.of(source, "mode/job/"));
    assertThat(listKeys("mode/")).containsExactly("mode/job/new", "mode/table/old");
  }

  @Test
  void retriedPutAndDeleteApplyOnce() {
    var headers = Map.of("amz-sdk-invocation-id", "call-1");
    assertStatus(200, "PUT", "invocation/old/file", headers);
    renameKey("invocation/old/", "invocation/new/");
    assertStatus(200, "PUT", "invocation/old/file", headers);
    assertThat(listKeys("invocation/")).containsExactly("invocation/new/file");

    assertStatus(204, "DELETE", "invocation/new/file", headers);
    putText("invocation/new/file", "later");
    assertStatus(204, "DELETE", "invocation/new/file", headers);
    assertThat(readText("invocation/new/file")).isEqualTo("later");
  }

  @Test
  void retriedMarkerDeleteSparesANewDirectory() throws IOException {
    var headers = Map.of("amz-sdk-invocation-id", "marker-delete-1");
    putText("retried-marker/other", "");
    putText("retried-marker/table/", "");
    assertStatus(204, "DELETE", "retried-marker/table/", headers);
    fixture.client().createDirectories("/retried-marker/table");

    assertStatus(204, "DELETE", "retried-marker/table/", headers);
    assertThat(listKeys("retried-marker/table/")).containsExactly("retried-marker/table/");
  }

  @ParameterizedTest
  @CsvSource({"deleted", "overwritten"})
  void retriedCopySucceedsAfterItsSourceChanged(String change) {
    String prefix = "retried-copy-" + change + "/";
    var headers =
        Map.of(
            "amz-sdk-invocation-id",
            "copy-1",
            "x-amz-copy-source",
            bucket + "/" + prefix + "source",
            "x-amz-copy-source-if-match",
            putText(prefix + "source", "first"));
    assertStatus(200, "PUT", prefix + "copy", headers);
    if (change.equals("deleted")) {
      deleteKey(prefix + "source");
    } else {
      putText(prefix + "source", "second");
    }

    assertStatus(200, "PUT", prefix + "copy", headers);
    assertThat(readText(prefix + "copy")).isEqualTo("first");
    assertStatus(change.equals("deleted") ? 404 : 412, "PUT", prefix + "other", headers);
  }

  @ParameterizedTest
  @CsvSource({"aws-sdk-cpp/1.11.747 ua/2.1", "aws-sdk-rust/1.3.8 os/linux"})
  void forkedClientsWithOneInvocationIdMakeTwoCalls(String userAgent) {
    var headers = Map.of("amz-sdk-invocation-id", "inherited", "user-agent", userAgent);
    // The delete of an emptied top-level directory would wait, and so have another status.
    putText("forked/kept", "content");
    for (int worker = 0; worker < 2; worker++) {
      putText("forked/file", "content");
      assertStatus(204, "DELETE", "forked/file", headers);
      assertThat(listKeys("forked/")).containsExactly("forked/kept");
    }
  }

  @Test
  void deleteOfTheCppSdkInASharedDirectoryHasABodyThatEndsAfterTheWait() {
    fixture
        .store()
        .putObject(
            put -> put.bucket(bucket).key("existing/file"), RequestBody.fromString("direct"));
    var stopwatch = Stopwatch.createStarted();

    var response =
        s3.deleteObject(
            delete ->
                delete
                    .bucket(bucket)
                    .key("existing/file")
                    .overrideConfiguration(
                        options ->
                            options.addApiName(api -> api.name("aws-sdk-cpp").version("1.11"))));

    assertThat(response.sdkHttpResponse().statusCode()).isEqualTo(200);

    assertThat(stopwatch.elapsed())
        .as("twice the clock margin")
        .isGreaterThan(Duration.ofSeconds(2));
    assertThat(listKeys("existing/")).isEmpty();
  }

  @Test
  void refusedCompletionLeavesOnlyItsOwnPartListUntilAnAbort() {
    putText("completion/file", "current");
    CompleteMultipartUploadRequest completion = uploadText("completion/file", "uploaded");
    assertError(
        "PreconditionFailed",
        () -> s3.completeMultipartUpload(completion.toBuilder().ifNoneMatch("*").build()));
    assertError(
        "InvalidPart",
        () ->
            s3.completeMultipartUpload(
                changePart(completion, part -> part.eTag("0".repeat(32)).checksumCRC32(null))));
    s3.abortMultipartUpload(
        abort -> abort.bucket(bucket).key(completion.key()).uploadId(completion.uploadId()));
    assertError("NoSuchUpload", () -> s3.completeMultipartUpload(completion));
    assertThat(readText("completion/file")).isEqualTo("current");
  }

  @Test
  void plusInASourceNeverNamesAnotherKey() {
    putText("plus/a b", "space");
    putText("plus/a+b", "plus");
    assertStatus(200, "PUT", "plus/copy", Map.of("x-amz-copy-source", bucket + "/plus/a+b"));
    assertThat(readText("plus/copy")).isEqualTo("space");
    assertError("InvalidArgument", () -> renameKey("plus/a+b", "plus/renamed"));
  }

  @Test
  @SuppressWarnings("deprecation") // An ETag is an MD5.
  void largePutHasItsMd5AsEtag() {
    String text = "x".repeat(ClientBuilder.DEFAULT_PART_SIZE + 1);
    String expectedEtag = "\"" + Hashing.md5().hashString(text, UTF_8) + "\"";
    assertThat(putText("large/file", text)).isEqualTo(expectedEtag);
    fixture.awaitConverged("/large");
    assertThat(readText("large/file", get -> get.ifMatch(expectedEtag).range("bytes=-1")))
        .isEqualTo("x");
  }

  @Test
  void renameWithATrailingSlashTouchesNoFile() {
    String etag = putText("slash/report", "report");
    putText("slash/notes", "notes");
    assertError("InvalidRequest", () -> renameKey("slash/notes", "slash/report/"));
    assertError("NoSuchKey", () -> renameKey("slash/notes/", "slash/archive/"));
    assertStatus(
        501,
        "PUT",
        "slash/report/",
        Map.of("x-amz-rename-source", "slash/notes", "if-match", etag));
    assertThat(listKeys("slash/")).containsExactly("slash/notes", "slash/report");
  }

  @Test
  void failedWriteLeavesNoDirectory() throws IOException {
    putText("failed/source/file", "content");
    assertStatus(404, "PUT", "failed/condition/file", Map.of("if-match", "0123"));
    assertError("InvalidArgument", () -> renameKey("failed/source/", "failed/source/a/b/"));
    try (var request =
        startRequest(
            "PUT", "failed/digest/file", Map.of("x-amz-checksum-crc32", "AAAAAA=="), 12 << 20)) {
      request.sendBytes(new byte[12 << 20]);
      assertThat(request.readStatus()).isEqualTo(400);
    }
    assertThat(listKeys("failed/")).containsExactly("failed/source/file");
  }

  @Test
  void unreadDownloadsAreDisconnectedOnceTheyFillTheBudget() throws IOException {
    putText("budget/file", "x".repeat(12 << 20));
    List<RawS3Request> downloads = new ArrayList<>();
    try {
      int status = 200;
      while (status == 200 && downloads.size() <= GatewayFixture.BUFFER_LIMIT_MIB) {
        downloads.add(
            new RawS3Request(
                fixture.cluster(), "GET", "budget/file", Map.of("connection", "close"), 0));
        status = downloads.get(downloads.size() - 1).readStatus();
      }
      assertThat(status).isIn(200, 503);
      assertThat(listKeys("budget/")).hasSize(1);
      assertStatus(200, "PUT", "budget/copy", Map.of("x-amz-copy-source", bucket + "/budget/file"));
      boolean disconnected = false;
      for (int i = 0; i < GatewayFixture.BUFFER_LIMIT_MIB / 2 && !disconnected; i++) {
        disconnected = downloads.get(i).skipBody() < (12 << 20);
      }
      assertThat(disconnected).isTrue();
    } finally {
      for (RawS3Request download : downloads) {
        download.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"b/, z/", "a/1, z/1", "c/, 0/"})
  void lastKeyIsRefusedAfterARenameAcrossIt(String source, String destination) {
    String prefix = "paged-" + source.charAt(0) + "/";
    List.of("a/1", "temporary/1", "temporary/2", "c/1").forEach(key -> putText(prefix + key, ""));
    renameKey(prefix + "temporary/", prefix + "b/");
    s3.listObjectsV2(list -> list.bucket(bucket).prefix(prefix).maxKeys(2));
    Consumer<String> listAfter =
        key ->
            s3.listObjectsV2(list -> list.bucket(bucket).prefix(prefix).startAfter(prefix + key));
    renameKey(prefix + "c/1", prefix + "c/2");
    listAfter.accept("b/1");

    renameKey(prefix + source, prefix + destination);
    assertError("InvalidRequest", () -> listAfter.accept("b/1"));
    // No page has ended at this bookmark.
    listAfter.accept("b/2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void loopUntilAnEmptyPageListsARenamedFileOnce(int earlierListingCount) {
    String prefix = "complete-" + earlierListingCount + "/";
    putText(prefix + "a", "");
    for (int i = 0; i < earlierListingCount; i++) {
      assertThat(listKeys(prefix)).containsExactly(prefix + "a");
    }
    renameKey(prefix + "a", prefix + "b");
    assertError("InvalidRequest", () -> listKeysAfter(prefix, "a"));

    assertThat(listKeys(prefix)).containsExactly(prefix + "b");
    assertThat(listKeysAfter(prefix, "b")).isEmpty();
    putText(prefix + "c", "");
    assertThat(listKeysAfter(prefix, "b")).containsExactly(prefix + "c");
  }

  @Test
  void startAfterIsServedAtPageEndsWhoseTokensWereUsed() {
    List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k");
    names.forEach(name -> putText("continued/" + name, ""));
    var pages =
        s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix("continued/").maxKeys(1));
    assertThat(pages.contents().stream().count()).isEqualTo(names.size());
    renameKey("continued/a", "continued/z");

    for (String name : names.subList(0, names.size() - 1)) {
      assertThat(listKeysAfter("continued/", name)).endsWith("continued/z");
    }
    assertError("InvalidRequest", () -> listKeysAfter("continued/", "k"));
  }

  private static List<String> listKeysAfter(String prefix, String name) {
    return s3
        .listObjectsV2(list -> list.bucket(bucket).prefix(prefix).startAfter(prefix + name))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  @Test
  void streamSurvivesTheRemovalOfItsEmptiedParent() throws IOException {
    putText("stream/a/sibling", "");
    try (var stream = fixture.client().create("/stream/a/file", CreateOptions.EXCLUSIVE)) {
      stream.write('x');
      deleteKey("stream/a/sibling");
    }
    assertThat(readText("stream/a/file")).isEqualTo("x");

    var straggler = fixture.client().create("/stream/a/late", CreateOptions.EXCLUSIVE);
    renameKey("stream/a/", "stream/b/");
    assertThatThrownBy(straggler::close).hasMessageContaining("renamed or deleted");
    assertThat(listKeys("stream/")).containsExactly("stream/b/file");
  }

  @Test
  void metadataMustLeaveRoomForTheStamp() {
    assertStatus(400, "PUT", "stamp/file", Map.of("x-amz-meta-a", "x".repeat(4090)));
    assertThat(listKeys("stamp/")).isEmpty();
    assertStatus(200, "PUT", "stamp/file", Map.of("x-amz-meta-a", "x".repeat(4000)));
  }

  @Test
  void completionEndsTheLeaseForEveryGateway() {
    CompleteMultipartUploadRequest completion = uploadText("lease/file", "content");
    s3.completeMultipartUpload(completion);
    String id =
        new String(
            Base64.getUrlDecoder().decode(completion.uploadId().replace("checksums.", "")), UTF_8);
    var check =
        fixture.client().getGatewayClient().checkStagingKey(id.substring(0, id.indexOf('\n')));
    assertThatThrownBy(check::join).hasMessageContaining("has expired");
  }

  @Test
  void keyOverThePathLimitIsNotReportedAsAbsent() {
    String key = ("x".repeat(1000) + "/").repeat(9) + "file";
    assertError("KeyTooLongError", () -> readText(key));
    assertError("KeyTooLongError", () -> deleteKey(key));
  }

  @Test
  void putWithoutALengthIsRefused() throws IOException {
    try (var request = new RawS3Request(fixture.cluster(), "PUT", "length/file", Map.of(), -1)) {
      assertThat(request.readStatus()).isEqualTo(411);
    }
  }

  @ParameterizedTest
  @CsvSource({"date-file/, file", "date-directory/, ''"})
  void renameIsAModificationOfItsDestination(String prefix, String name) {
    putText(prefix + "next/file", "new");
    Function<String, Instant> readDate =
        key -> s3.headObject(head -> head.bucket(bucket).key(prefix + key)).lastModified();
    Instant newDate = readDate.apply("next/file");
    Instant oldDate =
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> {
                  putText(prefix + "current/file", "old");
                  return readDate.apply("current/file");
                },
                newDate::isBefore);
    deleteKey(prefix + "current/file");
    renameKey(prefix + "next/" + name, prefix + "current/" + name);

    String key = prefix + "current/file";
    assertThat(readText(key, get -> get.ifModifiedSince(oldDate))).isEqualTo("new");
    assertError("PreconditionFailed", () -> readText(key, get -> get.ifUnmodifiedSince(oldDate)));
    assertThat(readText(key, get -> get.ifUnmodifiedSince(newDate))).isEqualTo("new");
  }

  @Test
  @KnownIssue(id = "delayed-gateway-request", failure = "keys after the late delivery")
  void requestThatAProxyDeliversLateUndoesNoRename() throws IOException {
    var headers =
        Map.of("x-amz-date", SignatureV4.TIME_FORMAT.format(Instant.now().minusSeconds(30)));
    putText("proxied/old/file", "");
    renameKey("proxied/old/", "proxied/new/");
    try (var late = new RawS3Request(fixture.cluster(), "PUT", "proxied/old/file", headers, 0)) {
      assertThat(late.readStatus()).isIn(200, 503);
    }
    assertThat(listKeys("proxied/"))
        .as("keys after the late delivery")
        .containsExactly("proxied/new/file");
  }

  @Test
  @KnownIssue(id = "overlapping-puts", failure = "content after the put that ended last")
  void overlappingPutThatEndsLastWins() throws IOException {
    try (var put = startRequest("PUT", "overlapped", Map.of(), 1)) {
      putText("overlapped", "A");
      put.sendBytes("B".getBytes(UTF_8));
      assertThat(put.readStatus()).isEqualTo(200);
    }
    assertThat(readText("overlapped")).as("content after the put that ended last").isEqualTo("B");
  }

  /** CloudFront adds this header to its origin requests, only to trace them. */
  @Test
  @KnownIssue(id = "unknown-s3-header", failure = "does not support x-amz-cf-id")
  void unknownHeaderWithoutAnEffectIsIgnored() {
    putText("traced", "content");
    assertThatCode(
            () ->
                readText(
                    "traced",
                    get -> get.overrideConfiguration(call -> call.putHeader("x-amz-cf-id", "1"))))
        .doesNotThrowAnyException();
  }

  @Test
  @KnownIssue(id = "unlistable-keys", failure = "listed storage class")
  void listingShowsTheStorageClass() {
    assertStatus(200, "PUT", "class/file", Map.of("x-amz-storage-class", "STANDARD_IA"));
    assertThat(
            s3.listObjectsV2(list -> list.bucket(bucket).prefix("class/"))
                .contents()
                .get(0)
                .storageClassAsString())
        .as("listed storage class")
        .isEqualTo("STANDARD_IA");
  }

  @Test
  @KnownIssue(id = "put-during-delete", failure = "status of the marker's put")
  void markerPutSucceedsBesideItsDelete() throws IOException {
    try (var put = startRequest("PUT", "toggled/", Map.of("transfer-encoding", "chunked"), -1)) {
      deleteKey("toggled/");
      put.sendBytes("0\r\n\r\n".getBytes(UTF_8));
      assertThat(put.readStatus()).isIn(200, 503).as("status of the marker's put").isEqualTo(200);
    }
  }

  @Test
  @KnownIssue(id = "loopback-store-key-pair", failure = "refusal of the store's key pair")
  void loopbackGatewayRefusesTheStoresKeyPair() throws IOException {
    S3Config store = S3Config.fromSettings(fixture.cluster().getProcess("index-0").getSettings());
    try (S3Client client = fixture.connectToGateway(store.accessKey(), store.secretKey())) {
      assertThat(catchThrowableOfType(S3Exception.class, client::listBuckets))
          .as("refusal of the store's key pair")
          .isNotNull()
          .returns(403, S3Exception::statusCode);
    }
  }
}
