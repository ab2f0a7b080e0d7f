package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.GatewayKeyPair;
import io.listguard.protocol.wire.Grant;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.Right;
import io.listguard.server.NodeSettings;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Key pairs of tokens, the audit log and protected paths, through the AWS SDK. */
class GatewayUsersIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final RequestBody BODY = RequestBody.fromString("content");

  @TempDir static Path directory;
  private static GatewayFixture fixture;
  private static String bucket;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = GatewayFixture.start(directory);
    bucket = fixture.bucket();
    putObject(fixture.gateway(), "private/file");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @CanIgnoreReturnValue
  private static AdminResponse sendAdmin(AdminRequest.Builder request) throws IOException {
    return fixture.client().sendAdmin(request.build(), TIMEOUT);
  }

  private static Principal.Builder describeUser(int id, Right right, String path) {
    return Principal.newBuilder()
        .setTokenId("%016x".formatted(id))
        .setName("user-" + id)
        .addGrants(Grant.newBuilder().setRight(right).setPath(path));
  }

  private static S3Client createUser(Principal.Builder user) throws IOException {
    sendAdmin(AdminRequest.newBuilder().setCreateToken(user));
    GatewayKeyPair pair =
        sendAdmin(AdminRequest.newBuilder().setListKeyPairs(true))
            .getKeyPairs()
            .getKeyPairsList()
            .stream()
            .filter(candidate -> candidate.getPrincipal().equals(user.build()))
            .findFirst()
            .orElseThrow();
    return fixture.connectToGateway(pair.getAccessKey(), pair.getSecretKey());
  }

  private static void putObject(S3Client client, String key) {
    client.putObject(request -> request.bucket(bucket).key(key), BODY);
  }

  private static String getObject(S3Client client, String key) {
    return client.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asUtf8String();
  }

  private static String createUpload(S3Client client, String key) {
    return client.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
  }

  private static String uploadPart(S3Client client, String key, String id) {
    return client
        .uploadPart(request -> request.bucket(bucket).key(key).uploadId(id).partNumber(1), BODY)
        .eTag();
  }

  private static void assertRefused(String expectedCode, ThrowingCallable... calls) {
    for (ThrowingCallable call : calls) {
      assertThatThrownBy(call)
          .isInstanceOfSatisfying(
              S3Exception.class,
              e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
    }
  }

  @Test
  void pageEndRefusesOnlyItsOwnTokenUnlessThatUsesBookmarks() throws IOException {
    List.of("paged/a", "paged/b").forEach(key -> putObject(fixture.gateway(), key));
    try (S3Client pager = createUser(describeUser(70, Right.RIGHT_READ, "/paged"));
        S3Client other = createUser(describeUser(71, Right.RIGHT_READ, "/paged"));
        S3Client bookmarks =
            createUser(describeUser(72, Right.RIGHT_READ, "/paged").setBookmarks(true))) {
      for (S3Client client : List.of(pager, bookmarks)) {
        client.listObjectsV2(list -> list.bucket(bucket).prefix("paged/").maxKeys(1));
      }
      fixture
          .gateway()
          .renameObject(rename -> rename.bucket(bucket).renameSource("paged/a").key("paged/c"));
      Function<S3Client, Integer> countLaterKeys =
          client ->
              client
                  .listObjectsV2(list -> list.bucket(bucket).prefix("paged/").startAfter("paged/a"))
                  .keyCount();

      assertRefused("InvalidRequest", () -> assertThat(countLaterKeys.apply(pager)).isZero());
      assertThat(List.of(other, bookmarks, fixture.gateway())).map(countLaterKeys).containsOnly(2);
    }
  }

  @Test
  void putNeedsTheWriteRightOnEachMissingParent() throws IOException {
    try (S3Client user = createUser(describeUser(73, Right.RIGHT_WRITE, "/absent/team"))) {
      assertRefused("AccessDenied", () -> putObject(user, "absent/team/day/file"));
      fixture.client().createDirectories("/absent");
      putObject(user, "absent/team/day/file");
    }
  }

  @Test
  void keyPairHasOnlyTheRightsOfItsToken() throws IOException {
    try (S3Client writer = createUser(describeUser(1, Right.RIGHT_WRITE, "/team"));
        S3Client reader = createUser(describeUser(2, Right.RIGHT_READ, "/team"));
        S3Client underFile = createUser(describeUser(3, Right.RIGHT_READ, "/private/file/a"));
        S3Client wrongSecret = fixture.connectToGateway("LGAK%016x".formatted(1), "wrong")) {
      putObject(writer, "team/file");

      assertRefused(
          "AccessDenied",
          () -> getObject(writer, "private/file"),
          () -> getObject(underFile, "private/file"),
          () -> putObject(writer, "team2/file"),
          () -> putObject(reader, "team/file"),
          () -> createUpload(reader, "team/file"),
          () -> writer.listObjectsV2(request -> request.bucket(bucket)),
          () -> reader.deleteObject(request -> request.bucket(bucket).key("team/file")),
          () ->
              writer.renameObject(
                  request -> request.bucket(bucket).key("team/moved").renameSource("private/file")),
          () ->
              writer.copyObject(
                  request ->
                      request
                          .sourceBucket(bucket)
                          .sourceKey("private/file")
                          .destinationBucket(bucket)
                          .destinationKey("team/copy")));
      assertRefused("SignatureDoesNotMatch", () -> getObject(wrongSecret, "team/file"));
      assertThat(getObject(reader, "team/file")).isEqualTo("content");
      assertThat(reader.listObjectsV2(request -> request.bucket(bucket).prefix("team/")).keyCount())
          .isEqualTo(1);
    }
  }

  @Test
  void uploadNeedsTheWriteRightOnTheKeyOfItsCreation() throws IOException {
    try (S3Client owner = createUser(describeUser(4, Right.RIGHT_WRITE, "/first"));
        S3Client other = createUser(describeUser(5, Right.RIGHT_WRITE, "/other"))) {
      String id = createUpload(owner, "first/file");
      String payload = id.substring(0, id.indexOf('.'));
      byte[] edited =
          new String(Base64.getUrlDecoder().decode(payload), UTF_8)
              .replace("first/", "other/")
              .getBytes(UTF_8);
      String editedPayload = Base64.getUrlEncoder().withoutPadding().encodeToString(edited);

      assertRefused(
          "AccessDenied",
          () -> uploadPart(other, "first/file", id),
          () ->
              other.abortMultipartUpload(
                  request -> request.bucket(bucket).key("first/file").uploadId(id)));
      assertRefused(
          "NoSuchUpload",
          () -> uploadPart(other, "other/file", editedPayload),
          () -> uploadPart(other, "other/file", id.replace(payload, editedPayload)));
      var part =
          CompletedPart.builder().partNumber(1).eTag(uploadPart(owner, "first/file", id)).build();
      owner.completeMultipartUpload(
          request ->
              request
                  .bucket(bucket)
                  .key("first/file")
                  .uploadId(id)
                  .multipartUpload(upload -> upload.parts(part)));
      assertThat(getObject(owner, "first/file")).isEqualTo("content");
    }
  }

  @Test
  void revokedOrExpiredTokenEndsItsKeyPair() throws IOException {
    Principal.Builder temporary =
        describeUser(6, Right.RIGHT_ADMIN, "/")
            .setExpiryEpochSecond(Instant.now().getEpochSecond() + 6);
    String token = sendAdmin(AdminRequest.newBuilder().setCreateToken(temporary)).getToken();
    try (S3Client expiring = createUser(temporary);
        S3Client revoked = createUser(describeUser(7, Right.RIGHT_READ, "/"));
        ListGuardClient direct = connectToIndex(token)) {
      assertThat(getObject(revoked, "private/file")).isEqualTo("content");
      assertThatThrownBy(
              () -> sendAdmin(AdminRequest.newBuilder().setRevokeTokenId("initial-admin")))
          .hasMessageContaining("no expiry");
      sendAdmin(AdminRequest.newBuilder().setRevokeTokenId("%016x".formatted(7)));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertRefused("InvalidAccessKeyId", revoked::listBuckets, expiring::listBuckets));
      assertThatThrownBy(() -> direct.list("/")).hasMessageContaining("'user-6' expired at");
    }
  }

  private static ListGuardClient connectToIndex(String token) {
    return ListGuardClient.builder()
        .environment(fixture.cluster().getEnvironment())
        .token(token)
        .build();
  }

  @Test
  void onlyAGatewayActsForUsersAndOnlyWithinItsOwnRights() throws IOException {
    Principal user = describeUser(8, Right.RIGHT_WRITE, "/").build();
    var gateway = describeUser(9, Right.RIGHT_WRITE, "/team").setGateway(true);
    var listKeyPairs = AdminRequest.newBuilder().setListKeyPairs(true).build();
    try (var plain =
            connectToIndex(sendAdmin(AdminRequest.newBuilder().setCreateToken(user)).getToken());
        var narrow =
            connectToIndex(
                sendAdmin(AdminRequest.newBuilder().setCreateToken(gateway)).getToken())) {
      assertThatThrownBy(() -> plain.sendAdmin(listKeyPairs, TIMEOUT))
          .hasMessageContaining("--gateway");
      assertThatThrownBy(() -> plain.createViewFor(user).list("/"))
          .hasMessageContaining("--gateway");
      assertThat(narrow.sendAdmin(listKeyPairs, TIMEOUT).getKeyPairs().getKeyPairsList())
          .isNotEmpty();
      assertThatThrownBy(() -> narrow.createViewFor(user).list("/private"))
          .hasMessageContaining("'user-9' has no read right");
    }
  }

  @Test
  void auditLogNamesTheUserAndIncludesOverwrites() throws IOException {
    try (S3Client user = createUser(describeUser(10, Right.RIGHT_WRITE, "/audit"))) {
      List.of("audit/once", "audit/twice", "audit/twice").forEach(key -> putObject(user, key));
    }
    fixture.client().delete("/audit/twice", DeleteMode.FILE);

    await()
        .untilAsserted(
            () ->
                assertThat(readAuditLogs())
                    .containsPattern(
                        "user-10.*client_address...127.0.0.1.*gateway_address.*OK.*overwrite.*/audit/twice")
                    .containsPattern(
                        "initial-admin.*client_address...127.0.0.1.*OK.*delete.*/audit/twice")
                    .doesNotContain("/audit/once"));
  }

  @Test
  void auditLogIncludesCallsThatLackTheWriteRight() throws IOException {
    putObject(fixture.gateway(), "refused/file");
    Principal.Builder reader = describeUser(31, Right.RIGHT_READ, "/");
    try (var client =
        connectToIndex(sendAdmin(AdminRequest.newBuilder().setCreateToken(reader)).getToken())) {
      assertThatThrownBy(() -> client.delete("/refused/file", DeleteMode.FILE))
          .hasMessageContaining("no write right");
      assertThatThrownBy(() -> client.rename("/refused/file", "/refused/other"))
          .hasMessageContaining("no write right");
    }
    try (S3Client user = createUser(describeUser(32, Right.RIGHT_READ, "/"))) {
      assertThatThrownBy(
              () -> user.deleteObject(call -> call.bucket(fixture.bucket()).key("refused/file")))
          .hasMessageContaining("no write right");
    }

    assertThat(readAuditLogs())
        .containsPattern("user-32.*PERMISSION_DENIED.*delete.*/refused/file")
        .containsPattern("user-31.*PERMISSION_DENIED.*delete.*/refused/file")
        .containsPattern("user-31.*PERMISSION_DENIED.*rename.*/refused/file.*/refused/other");
    assertThat(fixture.client().lookup("/refused/file").isDirectory()).isFalse();
  }

  @Test
  @KnownIssue(id = "unaudited-refusals", failure = "audit line of the refused rename")
  void auditLogIncludesARenameOfAnUnreadableSource() throws IOException {
    putObject(fixture.gateway(), "unreadable/file");
    try (S3Client user = createUser(describeUser(33, Right.RIGHT_WRITE, "/scratch"))) {
      assertThatThrownBy(
              () ->
                  user.renameObject(
                      call ->
                          call.bucket(fixture.bucket())
                              .key("scratch/file")
                              .renameSource("unreadable/file")))
          .hasMessageContaining("403");
    }

    assertThat(readAuditLogs())
        .as("audit line of the refused rename")
        .containsPattern("user-33.*PERMISSION_DENIED.*rename.*/unreadable/file");
  }

  private static String readAuditLogs() throws IOException {
    var lines = new StringBuilder();
    for (ClusterProcess node : fixture.cluster().getProcesses(ProcessRole.INDEX)) {
      lines.append(
          Files.readString(
              node.getSettings().get(NodeSettings.AUDIT_DIRECTORY).resolve("audit-0.jsonl")));
    }
    return lines.toString();
  }

  @Test
  void protectedTableFromTheStoreSurvivesTheDeleteOfItsKeys() throws IOException {
    putObject(fixture.store(), "table/day/file");
    var protection = ProtectedPath.newBuilder().setPath("/table");
    sendAdmin(AdminRequest.newBuilder().setProtect(protection));
    S3Client gateway = fixture.gateway();
    var key = ObjectIdentifier.builder().key("table/day/file").build();

    assertRefused(
        "AccessDenied",
        () -> gateway.deleteObject(request -> request.bucket(bucket).key(key.key())),
        () -> gateway.deleteObject(request -> request.bucket(bucket).key(key.key()).ifMatch("*")),
        () ->
            gateway.renameObject(
                request -> request.bucket(bucket).key("moved/").renameSource("table/")));
    assertThat(
            gateway
                .deleteObjects(
                    request -> request.bucket(bucket).delete(delete -> delete.objects(key)))
                .errors())
        .singleElement()
        .satisfies(error -> assertThat(error.message()).contains("/table is protected"));
    putObject(gateway, "table/_temporary/0/file");
    gateway.renameObject(
        request -> request.bucket(bucket).key("table/day2/").renameSource("table/_temporary/0/"));
    assertThat(fixture.client().exists("/table/_temporary")).isFalse();
    assertThat(getObject(gateway, key.key())).isEqualTo("content");

    fixture.client().delete("/table/day2", DeleteMode.RECURSIVE);
    sendAdmin(AdminRequest.newBuilder().setProtect(protection.setAllowS3Deletes(true)));
    gateway.deleteObject(request -> request.bucket(bucket).key(key.key()));
    assertThat(fixture.client().list("/table").getEntryCount()).isZero();
  }

  @Test
  void fileAtTheAncestorOfAGrantCannotBeLookedUp() throws IOException {
    Principal.Builder user = describeUser(77, Right.RIGHT_READ, "/private/file/public");
    createUser(user).close();
    var view = fixture.client().createViewFor(user.build());
    assertThat(view.lookup("/private").isDirectory()).isTrue();
    assertThatThrownBy(() -> view.lookup("/private/file")).hasMessageContaining("no read right");
  }
}
