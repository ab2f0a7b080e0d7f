package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.ListGuardClient;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptyParentsTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final FakeNamespace namespace = new FakeNamespace();
  private final GatewayBucket bucket =
      new GatewayBucket(
          ListGuardClient.builder()
              .endpoints("node:0")
              .scheduler(scheduler)
              .transport(address -> namespace)
              .build(),
          /* store= */ null,
          scheduler,
          new BufferBudget(0),
          "us-east-1",
          "");

  @BeforeEach
  void createFile() {
    namespace.paths.addAll(List.of("/a", "/a/b", "/a/b/file"));
  }

  @ParameterizedTest
  @CsvSource({
    "/a/b, OUTCOME_UNKNOWN, false",
    "/a, UNAVAILABLE, false",
    "/a/b, STORE_UNAVAILABLE, true",
    "/a, OVERLOADED, true"
  })
  void retriedDeleteRemovesTheRemainingParents(String failingPath, ErrorCode code, boolean bulk) {
    refuseDeletes(failingPath, code);
    assertFailure(deleteFile(bulk), S3Exception.Code.INTERNAL_ERROR);
    assertThat(namespace.paths).contains(failingPath).doesNotContain("/a/b/file");

    namespace.interceptor = mutation -> {};
    scheduler.await(deleteFile(bulk));
    assertThat(namespace.paths).isEmpty();
  }

  @Test
  void retriedConditionalDeleteRemovesTheRemainingParents() {
    var target = new S3Backend.DeleteTarget("a/b/file", "*");
    refuseDeletes("/a", ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(bucket.deleteObject(target), S3Exception.Code.INTERNAL_ERROR);

    namespace.interceptor = mutation -> {};
    assertFailure(bucket.deleteObject(target), S3Exception.Code.NO_SUCH_KEY);
    assertThat(namespace.paths).isEmpty();
  }

  @Test
  void retriedRenameRemovesTheRemainingParents() {
    refuseDeletes("/a", ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(renameFile(), S3Exception.Code.INTERNAL_ERROR);

    namespace.interceptor = mutation -> {};
    assertFailure(renameFile(), S3Exception.Code.NO_SUCH_KEY);
    assertThat(namespace.paths).containsExactly("/c", "/c/file");
  }

  @Test
  void parentOutsideTheTokensRightsIsNoFailure() {
    refuseDeletes("/a", ErrorCode.PERMISSION_DENIED);
    scheduler.await(bucket.deleteObject("a/b/file"));
    assertThat(namespace.paths).containsExactly("/a");
    assertFailure(bucket.deleteObject("a/"), S3Exception.Code.ACCESS_DENIED);
  }

  @Test
  void renameRecreatesAConcurrentlyRemovedParent() {
    namespace.paths.add("/c");
    removeBeforeFirstRename("/c");
    scheduler.await(renameFile());
    assertThat(namespace.paths).containsExactly("/c", "/c/file");
  }

  @Test
  void renameOfAConcurrentlyDeletedFileLeavesNoPrefix() {
    removeBeforeFirstRename("/a/b/file");
    assertFailure(renameFile(), S3Exception.Code.NO_SUCH_KEY);
    assertThat(namespace.paths).isEmpty();
  }

  @Test
  void requestsForAMissingKeyKeepAnEmptyDirectory() {
    namespace.paths.remove("/a/b/file");
    scheduler.await(deleteObjects("a/b/file", "a/b/x/y", "a/b/z/"));
    assertFailure(renameFile(), S3Exception.Code.NO_SUCH_KEY);
    assertThat(namespace.paths).containsExactly("/a", "/a/b");
  }

  @Test
  void failedRenameLeavesOnlyTheParentsThatExisted() {
    namespace.paths.add("/c");
    removeBeforeFirstRename("/a/b/file");
    assertFailure(
        bucket.renameObject("a/b/file", "c/d/e/file", new WriteCondition(null, false)),
        S3Exception.Code.NO_SUCH_KEY);
    assertThat(namespace.paths).containsExactly("/c");
  }

  @Test
  void failedRenameKeepsAParentThatAnotherClientCreated() {
    namespace.interceptor =
        mutation -> {
          if (mutation.hasRename()) {
            namespace.paths.add("/c");
            throw new RequestException(ErrorCode.CONCURRENT_CHANGE, "/c/file");
          }
        };
    assertFailure(renameFile(), S3Exception.Code.SERVICE_UNAVAILABLE);
    assertThat(namespace.paths).contains("/c");
  }

  private void refuseDeletes(String path, ErrorCode code) {
    namespace.interceptor =
        mutation -> {
          if (mutation.getDelete().getTarget().getPath().equals(path)) {
            throw new RequestException(code, path);
          }
        };
  }

  private void removeBeforeFirstRename(String path) {
    namespace.interceptor =
        mutation -> {
          if (mutation.hasRename()) {
            namespace.removePath(path);
            namespace.interceptor = unused -> {};
          }
        };
  }

  private CompletableFuture<?> deleteFile(boolean bulk) {
    return bulk ? deleteObjects("a/b/file") : bucket.deleteObject("a/b/file");
  }

  private CompletableFuture<?> deleteObjects(String... keys) {
    return bucket.deleteObjects(
        Stream.of(keys).map(key -> new S3Backend.DeleteTarget(key, null)).toList());
  }

  private CompletableFuture<Void> renameFile() {
    return bucket.renameObject("a/b/file", "c/file", new WriteCondition(null, false));
  }

  private void assertFailure(CompletableFuture<?> request, S3Exception.Code expectedCode) {
    assertThatThrownBy(() -> scheduler.await(GatewayErrors.translate(() -> request)))
        .cause()
        .isInstanceOfSatisfying(
            S3Exception.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
