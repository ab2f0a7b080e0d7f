package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.listguard.client.ListGuardClient;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadedPart;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A failure of the index never becomes a wrong answer. */
class IndexFailureTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final FakeNamespace namespace = new FakeNamespace();
  private final ListGuardClient client =
      ListGuardClient.builder()
          .endpoints("node:0")
          .scheduler(scheduler)
          .transport(address -> namespace)
          .build();

  @Test
  void completionKeepsAnUnknownOutcomeIfItsLookupFails() {
    var staged = new MultipartUpload(".listguard/staging/key", "id");
    var head =
        new ObjectHead(
            new ObjectSummary(staged.key(), 1, "etag", Instant.EPOCH), ObjectMetadata.EMPTY);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                CompletableFuture.completedFuture(
                    method.getName().equals("headObject") ? head : "etag"));
    var bucket = new GatewayBucket(client, store, scheduler, new BufferBudget(0), "us-east-1", "");
    namespace.requestInterceptor =
        request -> {
          if (request.hasMutation() || request.hasLookup()) {
            throw new RequestException(ErrorCode.OUTCOME_UNKNOWN, "No quorum");
          }
        };
    MultipartUpload upload = UploadId.of(staged, ObjectMetadata.EMPTY).format("file");
    assertFailure(
        bucket.completeUpload(
            upload, List.of(new UploadedPart(1, "etag")), S3Backend.WriteCondition.NONE),
        S3Exception.Code.INTERNAL_ERROR);
  }

  @Test
  void laterPageOfAMissingDirectoryIsNotTheEnd() {
    namespace.requestInterceptor =
        request -> {
          throw new RequestException(ErrorCode.NOT_FOUND, "/a");
        };
    assertFailure(
        ObjectListings.listPage(
            client,
            ListRequest.ofPrefix("a/").withContinuationToken("GAE."),
            /* bookmarks= */ false),
        S3Exception.Code.INVALID_REQUEST);
  }

  private void assertFailure(CompletableFuture<?> request, S3Exception.Code expectedCode) {
    assertThatThrownBy(() -> scheduler.await(GatewayErrors.translate(() -> request)))
        .cause()
        .isInstanceOfSatisfying(
            S3Exception.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
