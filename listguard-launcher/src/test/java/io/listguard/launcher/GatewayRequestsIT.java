package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.ClientBuilder;
import io.listguard.client.CreateOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    putText("short" + suffix, "text");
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
}
