package io.listguard.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.WriteMode;
import io.listguard.objectstore.s3.MockServer.Reply;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers and requirements in which real stores differ. */
class StoreVariationsTest {
  @AutoClose private final MockServer server = new MockServer();
  @AutoClose private final ObjectStore store = new S3ObjectStore(server.createConfig(Map.of()));

  StoreVariationsTest() throws IOException {}

  private static Reply createUploadPage(boolean truncated, String... keys) {
    var body = new StringBuilder("<Result><IsTruncated>" + truncated + "</IsTruncated>");
    for (String key : keys) {
      body.append("<Upload><Key>" + key + "</Key><UploadId>id</UploadId></Upload>");
    }
    return new Reply(200, body + "</Result>");
  }

  @ParameterizedTest
  @CsvSource({
    "x-amz-version-id, retention, 403, AccessDenied, true",
    "x-amz-version-id, legal-hold, 403, AccessDenied, true",
    "x-amz-version-id, retention, 400, InvalidRequest, false",
    "x-amz-version-id, retention, 404, NoSuchObjectLockConfiguration, false",
    "x-amz-version-id, legal-hold, 501, NotImplemented, false",
    "x-unversioned, retention, 403, AccessDenied, false"
  })
  void onlyADeniedLockOfAVersionedObjectIsUnknown(
      String headerName, String subresource, int status, String code, boolean isUnknown) {
    server.replyHeaders =
        Map.of(
            headerName,
            "1",
            "content-length",
            "0",
            "last-modified",
            "Tue, 01 Jan 2030 00:00:00 GMT");
    store.headObject("key").join();
    server.replyHeaders = Map.of();
    server.handler =
        request ->
            request.target().contains(subresource) ? Reply.ofError(status, code, "") : Reply.EMPTY;

    assertThat(store.checkLockAccess("key").handle((unused, failure) -> failure != null).join())
        .isEqualTo(isUnknown);
  }

  @Test
  void uploadsAreFoundIfThePrefixMatchesOnlyAnExactKey() {
    server.handler =
        request ->
            request.target().contains("prefix=&")
                ? createUploadPage(false, "a/1", "b/1")
                : createUploadPage(false);
    assertThat(store.listUploads("a/", null).join().uploads())
        .extracting(UploadPage.PendingUpload::upload)
        .containsExactly(new MultipartUpload("a/1", "id"));
  }

  @ParameterizedTest
  @CsvSource({"-100d-default, true", "'', false"})
  void sourceOfACopyIsCheckedDifferentlyOnlyOnCeph(String idSuffix, boolean isCeph) {
    server.requestId = "tx0000041ca2518756b4b03-006b420fc5" + idSuffix;
    server.handler =
        request ->
            request.headers().containsKey("if-match")
                ? new Reply(412, "")
                : new Reply(200, "<R><ETag>a</ETag></R>");
    var source = new CopySource("source", "old");
    store.readClock().join();

    store.copyObject(source, "key", ObjectMetadata.EMPTY, null).join();
    assertThat(server.getLastRequest().headers().containsKey("x-amz-copy-if-match"))
        .isEqualTo(isCeph);
    assertThat(
            store
                .copyPart(new MultipartUpload("key", "id"), 1, source, 0, 1, null)
                .handle(
                    (part, failure) ->
                        failure != null
                            && ObjectStoreException.hasKind(failure, Kind.PRECONDITION_FAILED))
                .join())
        .isEqualTo(isCeph);
  }

  @Test
  void truncatedUploadPageWithoutMarkersContinuesAfterItsLastUpload() {
    server.handler = request -> createUploadPage(true, "a/1", "a/2");
    assertThat(store.listUploads("a/", null).join().nextStartAfter())
        .isEqualTo(new MultipartUpload("a/2", "id"));
  }

  @ParameterizedTest
  @CsvSource({"d/fil, false", "d/file, true", "d/file1, true"})
  void startThatThePrefixExtendsIsNotSent(String startAfter, boolean expected) {
    server.handler = request -> new Reply(200, "<R><IsTruncated>false</IsTruncated></R>");
    store.listObjects(ListRequest.ofDirectory("d/file").withStartAfter(startAfter)).join();
    assertThat(server.getLastRequest().target().contains("start-after")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"-60, EXPIRED", "600, REJECTED"})
  void denialWithoutAReasonIsAnExpiryOnlyAfterTheDeadline(int offsetSeconds, Kind expected) {
    server.handler = request -> Reply.ofError(403, "AccessDenied", "");
    assertThatThrownBy(store.deleteObject("key", Instant.now().plusSeconds(offsetSeconds))::join)
        .matches(failure -> ObjectStoreException.hasKind(failure, expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {-86_400, 0, 15, 3600, 86_400})
  void signatureExpiresAtTheDeadlineWhateverTheLocalClock(int offsetSeconds) {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Instant deadline = start.plusSeconds(offsetSeconds);
    store.deleteObject("key", deadline).join();
    var parameters = new QueryStringDecoder(server.getLastRequest().target()).parameters();
    Instant date =
        SignatureV4.TIME_FORMAT.parse(parameters.get("X-Amz-Date").get(0), Instant::from);
    assertThat(date.plusSeconds(Long.parseLong(parameters.get("X-Amz-Expires").get(0))))
        .isEqualTo(deadline);
    assertThat(date).isAfterOrEqualTo(offsetSeconds > 0 ? start : deadline.minusSeconds(1));
  }

  @Test
  void digestIsSentOnceTheStoreHasRequiredIt() {
    server.handler =
        request ->
            request.headers().containsKey("content-md5")
                ? Reply.EMPTY
                : Reply.ofError(400, "InvalidRequest", "Content-MD5 is required");
    store.putObject("key", ByteBuffer.allocate(1), ObjectMetadata.EMPTY, null).join();
    store.uploadPart(new MultipartUpload("key", "id"), 1, ByteBuffer.allocate(1), null).join();
    assertThat(server.requests)
        .extracting(request -> request.headers().getFirst("content-md5"))
        .containsExactly(null, "k7iFrf4NoInN9jSQT9WfcQ==", "k7iFrf4NoInN9jSQT9WfcQ==");
  }

  @Test
  void configuredEncryptionAppliesUnlessTheObjectHasItsOwn() {
    var settings = Map.of("store.encryption", "aws:kms", "store.kms-key-id", "key-id");
    try (var encrypting = new S3ObjectStore(server.createConfig(settings))) {
      for (String own : new String[] {"", "AES256"}) {
        var metadata = ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.ENCRYPTION, own));
        encrypting.putObject("key", ByteBuffer.allocate(0), metadata, null).join();
      }
    }
    assertThat(server.requests)
        .extracting(
            request ->
                request.headers().getFirst(ObjectMetadata.ENCRYPTION)
                    + " "
                    + request.headers().getFirst(ObjectMetadata.ENCRYPTION + "-aws-kms-key-id"))
        .containsExactly("aws:kms key-id", "AES256 null");
  }

  @ParameterizedTest
  @CsvSource({
    "store.addressing, virtual-hosted",
    "store.ca-certificate, ca.pem",
    "store.kms-key-id, key-id",
    "store.proxy, http://proxy",
    "store.secret-key, ''"
  })
  void unusableSettingIsRefusedByName(String key, String value) {
    assertThatThrownBy(() -> server.createConfig(Map.of(key, value))).hasMessageContaining(key);
  }

  @Test
  void everySettingSurvivesTheEnvironment() {
    S3Config config =
        server.createConfig(
            Map.of(
                "store.endpoint", "https://store.test",
                "store.region", "region",
                "store.session-token", "token",
                "store.addressing", "virtual-hosted",
                "store.ca-certificate", "/ca.pem",
                "store.proxy", "http://user:password@proxy.test:1",
                "store.idle-timeout", "5m",
                "store.encryption", "aws:kms",
                "store.kms-key-id", "key-id"));
    assertThat(S3Config.fromEnvironment(config.toEnvironment())).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource({
    "400, RequestTimeout, UNAVAILABLE", "400, IncompleteBody, UNAVAILABLE",
        "400, BadDigest, UNAVAILABLE",
    "400, XAmzContentSHA256Mismatch, UNAVAILABLE", "400, SlowDown, THROTTLED",
        "400, KMS.ThrottlingException, THROTTLED",
    "403, RequestThrottled, THROTTLED", "408, RequestTimeout, OUTCOME_UNKNOWN",
        "409, OperationAborted, UNAVAILABLE",
    "409, ConditionalRequestConflict, UNAVAILABLE", "409, InvalidBucketState, REJECTED",
        "304, NotModified, PRECONDITION_FAILED",
    "400, InvalidArgument, UNSUPPORTED", "501, NotImplemented, UNSUPPORTED"
  })
  void errorOfAConditionalWriteIsClassifiedByItsCode(int status, String code, Kind expected) {
    server.handler = request -> Reply.ofError(status, code, "");
    assertThat(
            store.putObject(
                "key", ByteBuffer.allocate(1), ObjectMetadata.EMPTY, null, WriteMode.CREATE))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            ObjectStoreException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(expected));
  }

  @Test
  void endpointWithAPathIsRefused() {
    assertThatThrownBy(
            () -> server.createConfig(Map.of("store.endpoint", server.getEndpoint() + "/s3")))
        .hasMessageContaining("store.endpoint");
    assertThat(server.createConfig(Map.of("store.endpoint", server.getEndpoint() + "/")).endpoint())
        .hasPath("/");
  }
}
