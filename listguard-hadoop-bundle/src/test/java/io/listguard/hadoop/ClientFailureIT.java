package io.listguard.hadoop;

import static io.listguard.client.CreateOptions.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.reflect.Reflection;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileRange;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** A call that failed or was interrupted commits no wrong bytes and retains no resource. */
class ClientFailureIT {
  private final String file = "/" + UUID.randomUUID();
  private final ListGuardClient directClient = SharedCluster.getFileSystem().getClient();

  /** The store requests of {@link #client} wait for this future. */
  private final CompletableFuture<Void> storeResumed = new CompletableFuture<>();

  private final CompletableFuture<Void> storeRequested = new CompletableFuture<>();
  private final CompletableFuture<Object> storeResult = new CompletableFuture<>();
  private final List<String> storeRequests = new CopyOnWriteArrayList<>();
  private volatile InterceptedFileSystem.Interceptor interceptor = InterceptedFileSystem.NO_FAULTS;

  @AutoClose
  private final ObjectStore store =
      new S3ObjectStore(S3Config.fromEnvironment(SharedCluster.CLUSTER.getEnvironment()));

  @AutoClose
  private final ListGuardClient client =
      ListGuardClient.builder()
          .environment(SharedCluster.CLUSTER.getEnvironment())
          .storeTimeout(Duration.ofSeconds(5))
          .store(
              Reflection.newProxy(
                  ObjectStore.class,
                  (proxy, method, arguments) ->
                      method.getName().equals("addDefaultEncryption")
                          ? arguments[0]
                          : delayStoreRequest(method, arguments)))
          .build();

  /** The first call of a JVM starts Netty's timer, which clears a pending interrupt. */
  @BeforeEach
  void startTimer() throws IOException {
    client.lookup("/");
  }

  private void removeFaults() {
    interceptor = InterceptedFileSystem.NO_FAULTS;
  }

  @Test
  void closeCommitsNothingAfterAnErrorInWrite() throws IOException {
    try (FileSystem fileSystem = createInterceptedFileSystem()) {
      OutputStream output = fileSystem.create(new Path(file));
      injectError();

      assertThrows(Throwable.class, () -> output.write(new byte[17 << 20]));

      assertThatIOException().isThrownBy(output::close);
      assertThat(directClient.exists(file)).isFalse();
    }
  }

  @Test
  void closeFailsAgainAfterAnError() throws IOException {
    try (FileSystem fileSystem = createInterceptedFileSystem()) {
      OutputStream output = fileSystem.create(new Path(file));
      output.write(1);
      injectError();

      assertThrows(Throwable.class, output::close);

      assertThatIOException().isThrownBy(output::close);
    }
  }

  @Test
  void vectoredReadChangesNoBufferAfterClose() throws IOException {
    directClient.put(file, new byte[] {1}, OVERWRITE);
    ByteBuffer buffer = ByteBuffer.allocate(1);
    FileRange range = FileRange.createFileRange(0, 1);
    try (var input =
        new HadoopInputStream(client.open(file), new FileSystem.Statistics("listguard"))) {
      input.readVectored(List.of(range), length -> buffer);
    }

    storeResumed.complete(null);

    assertThat(catchThrowable(range.getData()::join)).hasCauseInstanceOf(IOException.class);
    assertThat(buffer.array()).containsExactly(0);
  }

  @Test
  void streamOfOnePartIsUploadedAgainAfterItsLeaseExpired() throws IOException {
    writeWithExpiredLease(new byte[] {1});
  }

  @Test
  @KnownIssue(id = "long-stream", failure = "stream of two parts")
  void streamOfTwoPartsSurvivesTheExpiryOfItsLease() {
    assertThat(catchThrowable(() -> writeWithExpiredLease(new byte[17 << 20])))
        .as("stream of two parts")
        .isNull();
  }

  @Test
  void clientOfAnotherStoreCommitsNothing() throws IOException {
    ObjectStore otherStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("putObject")
                    ? CompletableFuture.completedFuture("etag")
                    : CompletableFuture.failedFuture(
                        new ObjectStoreException(Kind.NOT_FOUND, "404")));

    try (var other = createClientWithOtherEndpoint(otherStore, Duration.ofMillis(100))) {
      assertThrows(NotAppliedException.class, () -> other.put(file, new byte[1], OVERWRITE));
    }

    assertThat(directClient.exists(file)).isFalse();
  }

  @Test
  void clientOfACopyOfTheBucketCommitsNothing() throws IOException {
    ObjectStore copy =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                CompletableFuture.completedFuture(
                    method.getName().equals("putObject") ? "etag" : null));

    try (var other = createClientWithOtherEndpoint(copy, Duration.ofMillis(100))) {
      assertThrows(NotAppliedException.class, () -> other.put(file, new byte[1], OVERWRITE));
    }

    assertThat(directClient.exists(file)).isFalse();
  }

  @Test
  void clientWithAnotherAddressOfTheSameStoreCommits() throws IOException {
    try (var other = createClientWithOtherEndpoint(store, Duration.ofMinutes(3))) {
      other.put(file, new byte[1], OVERWRITE);
    }

    assertThat(directClient.exists(file)).isTrue();
  }

  /** The endpoint is never contacted, because {@code clientStore} replaces it. */
  private static ListGuardClient createClientWithOtherEndpoint(
      ObjectStore clientStore, Duration storeTimeout) {
    return ListGuardClient.builder()
        .environment(SharedCluster.CLUSTER.getEnvironment())
        .environment(Map.of("LISTGUARD_STORE_ENDPOINT", "http://store.invalid"))
        .store(clientStore)
        .storeTimeout(storeTimeout)
        .build();
  }

  private void writeWithExpiredLease(byte[] content) throws IOException {
    try (FileSystem fileSystem = createInterceptedFileSystem();
        OutputStream output = fileSystem.create(new Path(file))) {
      output.write(content);
      interceptor =
          (request, send) -> {
            if (!request.hasMutation()) {
              return send.get();
            }
            removeFaults();
            return InterceptedFileSystem.createFailure(ErrorCode.LEASE_EXPIRED);
          };
    }

    assertThat(directClient.get(file)).isEqualTo(content);
  }

  @Test
  void interruptedPutDoesNotReadTheArray() throws IOException {
    byte[] content = {1};
    assertInterrupted(OutcomeUnknownException.class, () -> client.put(file, content, OVERWRITE));

    content[0] = 2;
    storeResumed.complete(null);

    assertThat(directClient.waitForPath(file, Duration.ofMinutes(1))).isTrue();
    assertThat(directClient.get(file)).containsExactly(1);
  }

  @Test
  void cancelledPutIsNotCommitted() throws IOException {
    byte[] content = {1};
    client.putAsync(file, content, OVERWRITE).cancel(true);

    content[0] = 2;
    storeResumed.complete(null);
    storeResult.join();

    assertThat(directClient.waitForPath(file, Duration.ofSeconds(2))).isFalse();
  }

  @Test
  void interruptedPositionedReadDoesNotWriteTheArray() throws IOException {
    directClient.put(file, new byte[] {1}, OVERWRITE);
    byte[] destination = {0};
    try (var input = client.open(file)) {
      assertInterrupted(
          NotAppliedException.class, () -> input.read(0, ByteBuffer.wrap(destination)));
    }

    storeResumed.complete(null);
    storeResult.join();

    assertThat(destination).containsExactly(0);
  }

  @Test
  void interruptedReadClosesItsTransfer() throws IOException {
    directClient.put(file, new byte[] {1}, OVERWRITE);
    try (var input = client.open(file)) {
      assertInterrupted(NotAppliedException.class, input::read);
    }

    storeResumed.complete(null);

    assertThatIOException()
        .isThrownBy(((InputStream) storeResult.join())::read)
        .withMessageContaining("closed");
  }

  @Test
  void interruptedHadoopMutationHasAnUnknownOutcome() throws IOException {
    try (FileSystem fileSystem = createInterceptedFileSystem()) {
      interceptor = (request, send) -> new CompletableFuture<>();

      assertInterrupted(
          OutcomeUnknownException.class, () -> fileSystem.delete(new Path(file), true));
    }
  }

  @Test
  void closedClientDoesNotRetryAStoreRequest() {
    CompletableFuture<FileInfo> put = client.putAsync(file, new byte[1], OVERWRITE);
    storeRequested.join();

    client.close();
    storeResumed.completeExceptionally(new ObjectStoreException(Kind.UNAVAILABLE, "injected"));

    assertThrows(CompletionException.class, put::join);
    assertThat(storeRequests).containsExactly("putObject");
  }

  @Test
  void emptyFileWithAnInvalidMetadataNameIsRefused() throws IOException {
    var options = OVERWRITE.withUserMetadata(Map.of("job name", "nightly"));

    assertThrows(NotAppliedException.class, () -> directClient.put(file, new byte[0], options));

    assertThat(directClient.exists(file)).isFalse();
  }

  @Test
  void uriOfAnotherBucketIsRefusedWithoutTheBucketSetting() throws IOException {
    directClient.put(file, new byte[0], OVERWRITE);
    Configuration configuration = SharedCluster.createConfiguration();
    configuration.unset("fs.listguard.bucket");

    try (var other = FileSystem.newInstance(URI.create("listguard://scratch"), configuration)) {
      assertThatIOException()
          .isThrownBy(() -> other.delete(new Path(file), true))
          .withMessageContaining("scratch");
    }

    assertThat(directClient.exists(file)).isTrue();
  }

  private void injectError() {
    interceptor =
        (request, send) -> {
          removeFaults();
          throw new InternalError("injected");
        };
  }

  private FileSystem createInterceptedFileSystem() throws IOException {
    var fileSystem =
        new InterceptedFileSystem((request, send) -> interceptor.handleRequest(request, send));
    fileSystem.initialize(SharedCluster.getUri(), SharedCluster.createConfiguration());
    return fileSystem;
  }

  private static void assertInterrupted(Class<? extends IOException> expected, Executable call) {
    Thread.currentThread().interrupt();
    try {
      assertThrows(expected, call);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  /** Completes {@link #storeResult} after the client has handled a successful response. */
  private CompletableFuture<Object> delayStoreRequest(Method method, Object[] arguments) {
    storeRequests.add(method.getName());
    storeRequested.complete(null);
    var response = new CompletableFuture<Object>();
    Futures.addCallback(
        storeResumed.thenCompose(unused -> sendStoreRequest(method, arguments)),
        result -> {
          response.complete(result);
          storeResult.complete(result);
        },
        response::completeExceptionally);
    return response;
  }

  private CompletableFuture<?> sendStoreRequest(Method method, Object[] arguments) {
    try {
      return (CompletableFuture<?>) method.invoke(store, arguments);
    } catch (ReflectiveOperationException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
