package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.Response;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a one-byte file. An object's byte is the first character of its ETag. */
class OpenFileTest {
  private final FakeIndex index = new FakeIndex(1);
  private final Map<String, String> etagsByKey = new HashMap<>();
  private final ObjectStore store =
      Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) ->
              readObject((String) arguments[0], (String) arguments[1], (ByteBuffer) arguments[3]));
  private OpenFile file;

  @BeforeEach
  void openFile() {
    index.file =
        FileEntry.newBuilder()
            .setLength(1)
            .setEtag("a")
            .setObjectKey(".listguard/staging/key")
            .build();
    file = index.scheduler.await(index.configureClient().store(store).build().openAsync("/file"));
  }

  @Test
  void followsTheFileToItsCopyAndWaitsOutStaleBytes() {
    index.file = index.file.toBuilder().setObjectKey("file").setObjectEtag("a-copy").build();
    etagsByKey.put("file", "stale");
    index.scheduler.schedule(Duration.ofSeconds(90), () -> etagsByKey.put("file", "a-copy"));

    assertThat(readByteOrErrorCode()).isEqualTo("a");
  }

  @Test
  void neverFollowsThePathToAnotherVersion() {
    index.file = index.file.toBuilder().setEtag("b").setObjectKey("other").build();
    etagsByKey.put("other", "b");

    assertThat(readByteOrErrorCode()).isEqualTo("PRECONDITION_FAILED");
  }

  @Test
  void readsTheCopyOfAReplacedFileWhoseStagingObjectIsDeleted() {
    index.file = index.file.toBuilder().setEtag("b").setObjectKey("other").build();
    etagsByKey.put("file", "a");
    assertThat(readByteOrErrorCode()).isEqualTo("a");

    etagsByKey.put("file", "b");
    assertThat(readByteOrErrorCode()).isEqualTo("PRECONDITION_FAILED");
  }

  @Test
  void readsACopyWithAnotherEtagAfterTheFileIsReplaced() {
    index.file = index.file.toBuilder().setEtag("b").setObjectKey("other").build();
    etagsByKey.put("file", "a-copy");
    var response = Response.newBuilder();
    response
        .getOverlayBuilder()
        .getFallbackObjectBuilder()
        .setObjectKey("file")
        .setObjectEtag("a-copy");
    index.replyOverride =
        request ->
            Optional.of(CompletableFuture.completedFuture(response.build()))
                .filter(unused -> request.getOverlay().getFindFallback().getFileEtag().equals("a"));

    assertThat(readByteOrErrorCode()).isEqualTo("a");
    etagsByKey.put("file", "b");
    assertThat(readByteOrErrorCode()).isEqualTo("PRECONDITION_FAILED");
  }

  @Test
  void failsIfTheObjectNeverAppears() {
    assertThat(readByteOrErrorCode()).isEqualTo("STORE_UNAVAILABLE");
  }

  private String readByteOrErrorCode() {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    return index.scheduler.await(
        file.read(0, buffer)
            .handle(
                (count, failure) ->
                    failure instanceof NotAppliedException e
                        ? e.getCode().name()
                        : Character.toString(buffer.get(0))));
  }

  private CompletableFuture<Integer> readObject(
      String key, String expectedEtag, ByteBuffer destination) {
    String etag = etagsByKey.get(key);
    if (etag == null || (expectedEtag != null && !etag.equals(expectedEtag))) {
      return CompletableFuture.failedFuture(
          new ObjectStoreException(etag == null ? Kind.NOT_FOUND : Kind.PRECONDITION_FAILED, key));
    }
    destination.put((byte) etag.charAt(0));
    return CompletableFuture.completedFuture(1);
  }
}
