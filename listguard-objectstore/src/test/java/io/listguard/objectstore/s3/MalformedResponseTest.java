package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A broken response must never pass for a short file, a last page or a finished copy. */
class MalformedResponseTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nConnection: close\r\n";

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  @AutoClose
  private final ObjectStore store =
      new S3ObjectStore(
          new S3Config(
              URI.create("http://localhost:" + server.getLocalPort()),
              "bucket",
              "region",
              "access",
              "secret",
              ""));

  MalformedResponseTest() throws IOException {}

  private <T> T answerCall(CompletableFuture<T> call, String response) throws IOException {
    try (Socket socket = server.accept()) {
      assertThat(socket.getInputStream().read()).isPositive();
      socket.getOutputStream().write(response.getBytes(UTF_8));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
    return call.join();
  }

  private void assertFailure(Kind expected, CompletableFuture<?> call, String response) {
    assertThatThrownBy(() -> answerCall(call, response), "%s", response)
        .matches(failure -> ObjectStoreException.hasKind(failure, expected));
  }

  @Test
  void aListingCutAtAnyByteFails() throws IOException {
    String response =
        OK + "\r\n<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
    var request = ListRequest.ofPrefix("");

    assertThat(answerCall(store.listObjects(request), response).objects()).isEmpty();
    for (int length = 0; length < response.length(); length++) {
      assertFailure(Kind.UNAVAILABLE, store.listObjects(request), response.substring(0, length));
    }
    assertFailure(Kind.UNAVAILABLE, store.listObjects(request), response.replace("false", "true"));
  }

  @Test
  void aReadCutAtAnyByteOrFromAnotherOffsetFails() throws IOException {
    String response = OK + "Content-Length: 4\r\n\r\nabcd";
    ByteBuffer buffer = ByteBuffer.allocate(4);

    for (int length = 0; length < response.length(); length++) {
      assertFailure(
          Kind.UNAVAILABLE,
          store.readObject("key", null, 0, buffer),
          response.substring(0, length));
    }
    assertFailure(Kind.UNAVAILABLE, store.readObject("key", null, 1, buffer), response);
    assertThat(answerCall(store.readObject("key", null, 0, buffer), response)).isEqualTo(4);
    try (var stream = answerCall(store.openObject("key", null, 0, 4), response.replace("cd", ""))) {
      assertThatThrownBy(stream::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  @Test
  void tagsAreAbsentOnlyIfTheEmptyResponseIsComplete() throws IOException {
    assertThat(answerCall(store.readTags("key"), OK + "Content-Length: 0\r\n\r\n")).isEmpty();
    assertFailure(Kind.UNAVAILABLE, store.readTags("key"), OK + "\r\n");
  }

  @Test
  void aCopyWithAnErrorAfterStatus200HasAnUnknownOutcome() {
    assertFailure(
        Kind.OUTCOME_UNKNOWN,
        store.copyObject(new CopySource("a", null), "b", ObjectMetadata.EMPTY, null),
        OK + "\r\n <?xml version=\"1.0\"?><Error><Code>InternalError</Code></Error>");
  }
}
