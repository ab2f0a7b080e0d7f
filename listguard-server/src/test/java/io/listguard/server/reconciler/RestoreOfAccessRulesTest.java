package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.TokenList;
import io.listguard.server.admin.AccessControl;
import io.listguard.server.admin.ProtectionRegistry;
import io.listguard.server.admin.TokenRegistry;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Restore;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.rpc.OwnershipCheck;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.rpc.TokenSigner;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens and protections across a restore. */
class RestoreOfAccessRulesTest {
  private static final Duration IDLE_DURATION = LAG.multipliedBy(15);
  private static final RequestHandler ACCEPTING_HANDLER =
      (principal, request) -> completedFuture(RpcMessage.of(Response.getDefaultInstance()));

  @TempDir Path directory;
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 100, Map.of("reconciler.ownership-grace", "10s"), bucket -> {});
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);

  @BeforeEach
  void awaitOwnership() {
    fixture.world.runFor(LAG.multipliedBy(3));
  }

  private static TokenRegistry createRegistry(ReconcilerFixture.Services node) {
    return new TokenRegistry(
        node.namespace().getIndex(),
        new TokenSigner("secret"),
        node.reconciler().getBackupSupport().getRevocations());
  }

  private void revokeGatewayToken() {
    fixture.awaitCall(node -> createRegistry(node).revokeToken("gateway"));
  }

  private List<String> readRevokedIds() {
    return fixture.awaitCall(node -> createRegistry(node).readTokens()).getRevokedIdsList();
  }

  private static ProtectedPath createProtection(String path, boolean allowS3Deletes) {
    return ProtectedPath.newBuilder().setPath(path).setAllowS3Deletes(allowS3Deletes).build();
  }

  private void protectPath(String path, boolean allowS3Deletes) {
    fixture.awaitCall(
        node ->
            createProtectionRegistry(node).protectPath(createProtection(path, allowS3Deletes), 0));
  }

  private void unprotectPath(String path) {
    fixture.awaitCall(
        node -> createProtectionRegistry(node).unprotectPath(NamespacePath.parse(path), 0));
  }

  private static ProtectionRegistry createProtectionRegistry(ReconcilerFixture.Services node) {
    return new ProtectionRegistry(
        node.namespace().getProtectedPaths(),
        node.reconciler().getBackupSupport().getProtectionObjects());
  }

  private List<ProtectedPath> readProtections() {
    return fixture
        .awaitCall(node -> node.namespace().getProtectedPaths().listPaths(NamespacePath.ROOT))
        .getPathsList();
  }

  private Path writeBackup() throws IOException {
    BackupWriter.writeBackup(connection, directory.resolve("backup"));
    return directory.resolve("backup");
  }

  private void replaceCluster(long incarnation) {
    fixture.killCluster();
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.startEmptyCluster(incarnation);
  }

  @Test
  void aRevocationLeavesNoObjectInAnIdleBucket() {
    revokeGatewayToken();
    fixture.world.runFor(IDLE_DURATION);

    fixture.assertConvergesTo(Map.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 15})
  void aRevocationAfterTheBackupSurvivesTwoRestores(int lagCount) throws IOException {
    Path file = writeBackup();
    revokeGatewayToken();
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      fixture.world.runFor(LAG.multipliedBy(lagCount));
      replaceCluster(incarnation);
      Restore.restoreBackup(connection, file, difference -> {});

      assertThat(readRevokedIds()).containsExactly("gateway");
    }
    fixture.world.runFor(IDLE_DURATION);
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void theBackupRevokesNoTokenBeforeTheLastRequestOfTheRestore() throws IOException {
    revokeGatewayToken();
    Path file = writeBackup();
    replaceCluster(2);
    connection.beforeFinish = () -> assertThat(readRevokedIds()).isEmpty();
    Restore.restoreBackup(connection, file, difference -> {});

    assertThat(readRevokedIds()).containsExactly("gateway");
  }

  private void createAdminToken(String id) {
    Principal admin = TokenSigner.INITIAL_ADMIN.toBuilder().setTokenId(id).build();
    fixture.awaitCall(node -> createRegistry(node).createToken(admin));
  }

  private void revokeInitialAdmin() {
    fixture.awaitCall(node -> createRegistry(node).revokeToken("initial-admin"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTokenThatTheRevokedInitialAdminMayHaveIssuedEndsWithTheRestore(boolean revokedInBackup)
      throws IOException {
    createAdminToken("a".repeat(16));
    if (revokedInBackup) {
      revokeInitialAdmin();
    }
    Path file = writeBackup();
    revokeInitialAdmin();
    replaceCluster(2);
    createAdminToken("b".repeat(16));
    Restore.restoreBackup(connection, file, difference -> {});

    assertThat(fixture.awaitCall(node -> createRegistry(node).readTokens()).getActiveList())
        .map(Principal::getTokenId)
        .containsExactly("gateway", "a".repeat(16));
  }

  /** Revokes {@code id} as an earlier release did, with no object. */
  private void revokeInIndex(String id) {
    var tokens = TokenList.newBuilder().addRevokedIds(id);
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          transaction.putRow(0, Table.TOKENS.newKey().build(), tokens.build().toByteString());
          return transaction.commit();
        });
  }

  @Test
  @KnownIssue(
      id = "revoked-initial-admin",
      failure = "the request of a token that an earlier release revoked")
  void anInitialAdminThatAnEarlierReleaseRevokedIsRefusedBeforeTheRestore() {
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    revokeInIndex("initial-admin");
    replaceCluster(2);
    fixture.world.runFor(IDLE_DURATION);

    assertThat(
            catchThrowable(
                () -> fixture.awaitCall(node -> listTokens(node, TokenSigner.INITIAL_ADMIN))))
        .as("the request of a token that an earlier release revoked")
        .isNotNull()
        .hasMessageContaining("revoked");
  }

  @Test
  void aRecoveryKeepsARevocationThatOnlyTheIndexHad() throws IOException {
    revokeInIndex("gateway");
    fixture.world.runFor(IDLE_DURATION);
    replaceCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});

    assertThat(readRevokedIds()).containsExactly("gateway");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnershipObjectThatIsLostDuringARestartGetsItsTermsBack(boolean emptied)
      throws IOException {
    revokeGatewayToken();
    replaceCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});
    fixture.world.runFor(IDLE_DURATION);
    fixture.killCluster();
    String key = OwnershipObjects.formatKey(2);
    if (emptied) {
      fixture.bucket.putObject(key, "");
    } else {
      fixture.bucket.deleteObject(key);
    }
    fixture.world.runFor(LAG.multipliedBy(2));
    SimulatedCluster.NODE_IDS.forEach(fixture.cluster::restartNode);
    fixture.world.runFor(IDLE_DURATION);

    OwnershipTerms terms =
        OwnershipObjects.parseTerms(requireNonNull(fixture.bucket.getContents().get(key)))
            .orElseThrow();
    assertThat(terms.getPredecessorsList()).containsExactly(ReconcilerFixture.INCARNATION);
    assertThat(terms.getRevocationsList()).singleElement().asString().endsWith("/gateway");
  }

  @ParameterizedTest
  @CsvSource({"0, 2, false", "15, 2, false", "15, 2, true", "15, 1, false"})
  void aRevokedInitialAdminIsRefusedBeforeTheRestore(
      int lagCount, long incarnation, boolean restoreHasBegun) throws IOException {
    createAdminToken("a".repeat(16));
    revokeInitialAdmin();
    fixture.world.runFor(LAG.multipliedBy(lagCount));
    replaceCluster(incarnation);
    if (restoreHasBegun) {
      connection.sendRequest(BackupRequest.newBuilder().setBeginRestore("backup"));
    }
    fixture.world.runFor(IDLE_DURATION);

    assertThat(
            catchThrowable(
                () -> fixture.awaitCall(node -> listTokens(node, TokenSigner.INITIAL_ADMIN))))
        .as("the revoked token's request")
        .hasMessageContaining("revoked");
  }

  @Test
  void aRecoveryKeepsTheProtections() throws IOException {
    List.of("/kept \"é\"", "/released").forEach(fixture::createDirectory);
    protectPath("/kept \"é\"", /* allowS3Deletes= */ true);
    protectPath("/released", /* allowS3Deletes= */ false);
    fixture.world.runFor(IDLE_DURATION);
    unprotectPath("/released");
    fixture.world.runFor(IDLE_DURATION);
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      replaceCluster(incarnation);
      Restore.recoverFromBucket(connection, difference -> {});

      assertThat(readProtections()).containsExactly(createProtection("/kept \"é\"", true));
      fixture.world.runFor(LAG);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 15})
  void aProtectionAfterTheBackupSurvivesTwoRestores(int lagCount) throws IOException {
    fixture.createDirectory("/a");
    Path file = writeBackup();
    protectPath("/a", /* allowS3Deletes= */ false);
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      fixture.world.runFor(LAG.multipliedBy(lagCount));
      replaceCluster(incarnation);
      Restore.restoreBackup(connection, file, difference -> {});

      assertThat(readProtections()).containsExactly(createProtection("/a", false));
    }
    fixture.world.runFor(IDLE_DURATION);
    assertThat(fixture.bucket.getContents().keySet()).noneMatch(key -> key.contains("protections"));
  }

  @Test
  void aRecoveryTakesOnlyTheLastSnapshotOfTheProtections() throws IOException {
    List.of("/kept", "/released").forEach(fixture::createDirectory);
    protectPath("/released", /* allowS3Deletes= */ false);
    protectPath("/kept", /* allowS3Deletes= */ false);
    unprotectPath("/released");
    fixture.world.runFor(LAG.dividedBy(10));
    replaceCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});

    assertThat(readProtections()).containsExactly(createProtection("/kept", false));
  }

  @Test
  void aProtectionInAStoreOutageIsEnforcedButNotAcknowledged() {
    fixture.createDirectory("/a");
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    ProtectionRegistry registry = createProtectionRegistry(fixture.cluster.getNode(0).services());

    assertThatThrownBy(
            () -> fixture.world.await(registry.protectPath(createProtection("/a", false), 0)))
        .hasMessageContaining("/a is protected, but a restore could lose");
    assertThat(readProtections()).containsExactly(createProtection("/a", false));
    unprotectPath("/a");
    assertThat(readProtections()).isEmpty();
  }

  @Test
  void aRestoreKeepsTheStricterOfEachPathsProtections() throws IOException {
    List.of("/a", "/b", "/c").forEach(fixture::createDirectory);
    protectPath("/a", /* allowS3Deletes= */ true);
    protectPath("/b", /* allowS3Deletes= */ false);
    Path file = writeBackup();
    protectPath("/a", /* allowS3Deletes= */ false);
    protectPath("/b", /* allowS3Deletes= */ true);
    protectPath("/c", /* allowS3Deletes= */ true);
    fixture.world.runFor(IDLE_DURATION);
    replaceCluster(2);
    Restore.restoreBackup(connection, file, difference -> {});

    assertThat(readProtections())
        .containsExactly(
            createProtection("/a", false),
            createProtection("/b", false),
            createProtection("/c", true));
  }

  @Test
  void aSignedTokenThatTheClusterDoesNotListIsRefused() {
    Principal unlisted = TokenSigner.INITIAL_ADMIN.toBuilder().setTokenId("0".repeat(16)).build();

    fixture.awaitCall(node -> listTokens(node, TokenSigner.INITIAL_ADMIN));
    assertThatThrownBy(() -> fixture.awaitCall(node -> listTokens(node, unlisted)))
        .hasMessageContaining("token list");
  }

  private static CompletableFuture<RpcMessage<Response>> listTokens(
      ReconcilerFixture.Services node, Principal caller) {
    var request = Request.newBuilder().setAdmin(AdminRequest.newBuilder().setListTokens(true));
    return new AccessControl(createRegistry(node), ACCEPTING_HANDLER)
        .handle(caller, RpcMessage.of(request.build()));
  }

  @Test
  void aReplacedClusterBeginsNoBackup() throws IOException {
    Reconciler replaced = fixture.cluster.getNode(0).services().reconciler();
    fixture.startEmptyCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});
    var request = Request.newBuilder().setBackup(BackupRequest.newBuilder().setBeginBackup(true));

    assertThatThrownBy(
            () ->
                fixture.world.await(
                    new OwnershipCheck(replaced::checkBucketOwnership, ACCEPTING_HANDLER)
                        .handle(TokenSigner.INITIAL_ADMIN, RpcMessage.of(request.build()))))
        .hasMessageContaining("Another ListGuard cluster");
  }
}
