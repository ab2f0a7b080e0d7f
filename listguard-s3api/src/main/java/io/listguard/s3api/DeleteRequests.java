package io.listguard.s3api;

import io.listguard.objectstore.ObjectHead;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Answers DeleteObject. The AWS SDK for C++, which pyarrow uses, abandons a request after 3 s
 * without a byte of a body, and a backend's wait can take as long. So that SDK gets the status 200
 * and a document at once, and the document's last byte after the wait.
 */
record DeleteRequests(S3Backend backend) {
  private static final String LOW_SPEED_LIMIT_USER_AGENT = "aws-sdk-cpp/";

  private record DelayedBody(ByteBuffer document, CompletableFuture<Void> remainingWait)
      implements S3Backend.ObjectReader {
    @Override
    public ObjectHead getHead() {
      throw new UnsupportedOperationException("A response document has no head");
    }

    @Override
    public CompletableFuture<ByteBuffer> read(long offset, int maxLength) {
      int lastIndex = document.capacity() - 1;
      return offset == 0
          ? CompletableFuture.completedFuture(document.slice(0, lastIndex))
          : remainingWait.thenApply(unused -> document.slice(lastIndex, 1));
    }
  }

  CompletableFuture<S3Response> deleteObject(RequestHead request) {
    if (!request.headers().get("user-agent", "").contains(LOW_SPEED_LIMIT_USER_AGENT)) {
      return backend
          .deleteObject(request.getDeleteTarget())
          .thenApply(unused -> new S3Response(204));
    }
    return backend
        .applyDelete(request.getDeleteTarget())
        .thenApply(
            applied -> {
              if (applied.remainingWait().isDone()) {
                return new S3Response(204);
              }
              S3Response response = new XmlBuilder("DeleteObjectResult").toResponse(200);
              response.source =
                  new DelayedBody(ByteBuffer.wrap(response.document), applied.remainingWait());
              return response;
            });
  }
}
