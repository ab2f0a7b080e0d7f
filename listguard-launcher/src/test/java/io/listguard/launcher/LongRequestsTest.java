package io.listguard.launcher;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Server;
import io.listguard.s3api.S3Users;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** One attempt of the AWS SDK, against a backend that takes longer than its read timeout. */
class LongRequestsTest {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration BACKEND_DELAY = READ_TIMEOUT.plusSeconds(2);

  @Test
  void resultsAndErrorsArriveAfterTheReadTimeout() throws IOException {
    S3Backend backend = Reflection.newProxy(S3Backend.class, LongRequestsTest::answerCall);
    try (var server =
            new S3Server(
                EventLoops.getShared(),
                HostAndPort.fromParts("127.0.0.1", 0),
                /* tls= */ null,
                "bucket",
                InstantSource.system(),
                S3Users.ofKeyPair("access", "secret", backend));
        S3Client s3 =
            GatewayFixture.configureClient(
                    "access", "secret", URI.create("http://127.0.0.1:" + server.getPort()))
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(READ_TIMEOUT))
                .overrideConfiguration(
                    override -> override.retryStrategy(retries -> retries.maxAttempts(1)))
                .build()) {
      var copy =
          startCall(
              () ->
                  s3.copyObject(
                      call ->
                          call.sourceBucket("bucket")
                              .sourceKey("source")
                              .destinationBucket("bucket")
                              .destinationKey("copy")));
      var missingPart =
          startCall(
              () ->
                  s3.uploadPartCopy(
                      call ->
                          call.sourceBucket("bucket")
                              .sourceKey("missing")
                              .destinationBucket("bucket")
                              .destinationKey("part")
                              .uploadId("id")
                              .partNumber(1)));
      var part = CompletedPart.builder().partNumber(1).eTag("0").build();
      var completion =
          startCall(
              () ->
                  s3.completeMultipartUpload(
                      call ->
                          call.bucket("bucket")
                              .key("file")
                              .uploadId("id")
                              .multipartUpload(upload -> upload.parts(part))));
      var deletion = startCall(() -> countDeletedKeys(s3, "file"));
      var failedDeletion = startCall(() -> countDeletedKeys(s3, "failing"));

      assertThat(copy.join().copyObjectResult().eTag()).isEqualTo("\"result\"");
      assertThat(completion.join().eTag()).isEqualTo("\"result\"");
      assertThat(deletion.join()).isEqualTo(1);
      assertThatThrownBy(missingPart::join)
          .cause()
          .isInstanceOfSatisfying(
              AwsServiceException.class,
              e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("NoSuchKey"));
      assertThatThrownBy(failedDeletion::join).hasCauseInstanceOf(SdkClientException.class);
    }
  }

  private static Object answerCall(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    return switch (method.getName()) {
      case "sendsEarlyStatus" -> true;
      case "getTime" -> Instant.now();
      case "runCopy", "completeUpload" -> delayResult(completedFuture("result"));
      case "openReader" -> delayFailure(S3Exception.Code.NO_SUCH_KEY);
      case "deleteObjects" ->
          arguments[0].equals(List.of(new S3Backend.DeleteTarget("failing", null)))
              ? delayFailure(S3Exception.Code.INTERNAL_ERROR)
              : delayResult(completedFuture(List.of(completedFuture(null))));
      default -> InvocationHandler.invokeDefault(proxy, method, arguments);
    };
  }

  private static CompletableFuture<?> delayFailure(S3Exception.Code code) {
    return delayResult(CompletableFuture.failedFuture(new S3Exception(code, "injected failure")));
  }

  private static <T> CompletableFuture<T> delayResult(CompletableFuture<T> result) {
    return new CompletableFuture<Void>()
        .completeOnTimeout(null, BACKEND_DELAY.toMillis(), MILLISECONDS)
        .thenCompose(unused -> result);
  }

  private static int countDeletedKeys(S3Client s3, String key) {
    var object = ObjectIdentifier.builder().key(key).build();
    return s3.deleteObjects(call -> call.bucket("bucket").delete(keys -> keys.objects(object)))
        .deleted()
        .size();
  }

  private static <T> CompletableFuture<T> startCall(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, task -> new Thread(task).start());
  }
}
