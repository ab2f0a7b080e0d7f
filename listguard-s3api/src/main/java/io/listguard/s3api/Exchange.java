package io.listguard.s3api;

import com.google.common.base.Utf8;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.XmlElement;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One authenticated request, from its head through its body to its response. */
final class Exchange {
  private static final int WRITE_BYTES = 1 << 20;
  private static final int MAX_DOCUMENT_BYTES = 8 << 20;

  /** The memory that one byte of a parsed document may take. */
  private static final int DOCUMENT_EXPANSION = 16;

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final S3Backend backend;
  private final String bucketName;
  private final RequestHead request;
  private final S3Operation operation;
  private final BodyDecoder decoder;
  private final BufferReservation reservation;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private @Nullable CompletableFuture<S3Backend.ObjectWriter> writer;
  private long writtenByteCount;

  Exchange(
      S3Backend backend,
      String bucketName,
      RequestHead request,
      Authenticator.Seed seed,
      Duration age,
      CompletableFuture<Void> end) {
    this.request = request;
    this.operation = request.getOperation();
    this.bucketName = bucketName;
    RequestRules.checkHead(operation, request);
    this.backend =
        operation.isMutation()
            ? backend.beginMutation(
                new S3Backend.MutationContext(
                    operation, request.key(), isConditional(), request.getRetryId(), age, end))
            : backend;
    this.reservation = new BufferReservation(backend);
    checkKeyLength();
    checkOwner();
    checkFraming();
    this.decoder = new BodyDecoder(request.headers(), seed);
  }

  private void checkKeyLength() {
    boolean creation = operation.isMutation() && operation != S3Operation.DELETE;
    if ((creation || !backend.getProperties().hasLongKeys())
        && Utf8.encodedLength(request.key()) > ObjectStore.MAX_KEY_BYTES) {
      throw new S3Exception(
          S3Exception.Code.KEY_TOO_LONG_ERROR,
          "The key is longer than " + ObjectStore.MAX_KEY_BYTES + " bytes");
    }
  }

  /** HTTP would take such a request to have no body, and so empty its object. */
  private void checkFraming() {
    if (isStreamed()
        && !request.headers().contains("content-length")
        && !request.headers().containsValue("transfer-encoding", "chunked", true)) {
      throw new S3Exception(
          S3Exception.Code.MISSING_CONTENT_LENGTH,
          "The request has neither Content-Length nor a chunked Transfer-Encoding");
    }
  }

  private boolean isConditional() {
    return !request.getWriteCondition().equals(S3Backend.WriteCondition.NONE)
        || (request.headers().contains("x-amz-copy-source")
            && request
                .getPathHeader("x-amz-copy-source")
                .equals(request.bucket() + "/" + request.key()));
  }

  private boolean isStreamed() {
    return operation == S3Operation.PUT || operation == S3Operation.UPLOAD_PART;
  }

  private void checkOwner() {
    String owner = backend.getProperties().owner();
    for (String name :
        List.of("x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner")) {
      if (!request.headers().get(name, owner).equals(owner)) {
        throw new S3Exception(
            S3Exception.Code.ACCESS_DENIED,
            name
                + (owner.isEmpty()
                    ? " cannot be verified, because the endpoint has no configured owner"
                    : " is not the bucket's owner"));
      }
    }
  }

  /** Completes when the exchange can take more of the body. */
  CompletableFuture<Void> acceptBody(byte[] bytes) {
    decoder.decode(bytes, buffer);
    boolean streamed = isStreamed();
    long limit = streamed ? ObjectStore.MAX_REQUEST_BYTES : MAX_DOCUMENT_BYTES;
    if (writtenByteCount + buffer.size() > limit) {
      throw new S3Exception(
          S3Exception.Code.ENTITY_TOO_LARGE, "The body is larger than " + limit + " bytes");
    }
    // The buffer grows by doubling.
    reservation.growTo((streamed ? 2L : DOCUMENT_EXPANSION) * buffer.size());
    return streamed && buffer.size() >= WRITE_BYTES ? flushBuffer() : DONE;
  }

  private CompletableFuture<S3Backend.ObjectWriter> getWriter() {
    if (writer == null) {
      writer = new ObjectRequests(backend).openWriter(request);
    }
    return writer;
  }

  private CompletableFuture<Void> flushBuffer() {
    ByteBuffer bytes = ByteBuffer.wrap(buffer.toByteArray());
    buffer.reset();
    writtenByteCount += bytes.remaining();
    return getWriter().thenCompose(opened -> opened.write(bytes));
  }

  /** S3's clients expect white space before the document of these requests alone. */
  boolean allowsEarlyResponse() {
    return backend.sendsEarlyStatus()
        && (allowsEmbeddedError() || operation == S3Operation.DELETE_OBJECTS);
  }

  /** Returns whether clients look for an error document after the status 200. */
  boolean allowsEmbeddedError() {
    return operation == S3Operation.COPY
        || operation == S3Operation.COPY_PART
        || operation == S3Operation.COMPLETE_UPLOAD;
  }

  /** Returns a response with the headers that the result will have. */
  S3Response createEarlyHead() {
    return AttributeHeaders.confirmEncryption(request.headers(), new S3Response(200));
  }

  /** Verifies the body and runs the request. */
  CompletableFuture<S3Response> finish() {
    decoder.finish();
    boolean hasBody = writtenByteCount + buffer.size() > 0;
    return Futures.call(() -> backend.intercept(operation, request.key(), hasBody, this::execute))
        .thenApply(response -> AttributeHeaders.confirmEncryption(request.headers(), response))
        .thenApply(this::reserveResponse)
        .whenComplete(
            (response, failure) -> {
              reservation.releaseMemory();
              // A request without a response may still be running.
              if (failure != null
                  && !(Futures.unwrap(failure) instanceof S3Exception e
                      && e.getCode() == S3Exception.Code.NO_RESPONSE)) {
                abort();
              }
            });
  }

  /** The response to a mutation is small, and must not become a refusal. */
  private S3Response reserveResponse(S3Response response) {
    if (!operation.isMutation()) {
      var responseReservation = new BufferReservation(backend);
      responseReservation.growTo(
          response.source == null
              ? response.document.length
              : Math.min(response.range.length(), RangeTransfer.READ_BYTES));
      response.isMemoryLow = backend::isMemoryLow;
      response.bufferRelease = responseReservation::releaseMemory;
    }
    return response;
  }

  /** Discards a request whose body did not arrive intact. */
  void abort() {
    reservation.releaseMemory();
    if (writer != null) {
      Futures.addCallback(writer, S3Backend.ObjectWriter::abort, failure -> {});
    }
  }

  private CompletableFuture<S3Response> execute() {
    var objects = new ObjectRequests(backend);
    var bucket = new BucketRequests(backend);
    return switch (operation) {
      case GET, HEAD -> objects.getObject(request, operation == S3Operation.HEAD);
      case GET_TAGS -> objects.getTags(request);
      case LIST -> new ListRequests(backend, request).listObjects();
      case LIST_UPLOADS -> bucket.listUploads(request);
      case HEAD_BUCKET -> CompletableFuture.completedFuture(bucket.headBucket());
      case GET_LOCATION -> CompletableFuture.completedFuture(bucket.getLocation());
      case GET_VERSIONING ->
          CompletableFuture.completedFuture(
              new XmlBuilder("VersioningConfiguration").toResponse(200));
      case LIST_BUCKETS ->
          CompletableFuture.completedFuture(bucket.listBuckets(request, bucketName));
      case PUT, UPLOAD_PART ->
          flushBuffer()
              .thenCompose(unused -> getWriter())
              .thenCompose(S3Backend.ObjectWriter::commit)
              .thenApply(this::formatWriteResponse);
      case COPY, COPY_PART -> {
        reservation.growTo(RangeTransfer.READ_BYTES);
        yield objects.copyObject(request, operation == S3Operation.COPY_PART);
      }
      case RENAME -> objects.renameObject(request);
      case DELETE -> new DeleteRequests(backend).deleteObject(request);
      case DELETE_OBJECTS -> bucket.deleteObjects(parseDocument());
      case CREATE_UPLOAD -> objects.createUpload(request);
      case COMPLETE_UPLOAD -> objects.completeUpload(request, parseDocument());
      case ABORT_UPLOAD ->
          backend.abortUpload(request.getUpload()).thenApply(unused -> new S3Response(204));
    };
  }

  private S3Response formatWriteResponse(String etag) {
    var response = new S3Response(200);
    boolean checkedPart = PartChecksums.isEnabled(request.getParameter("uploadId"));
    Map<String, String> checksums = decoder.getVerifiedChecksums();
    // A client repeats in its completion each checksum that the response to a part has.
    if (operation == S3Operation.PUT || checkedPart) {
      checksums.forEach(response.headers::set);
    }
    response.headers.set(
        "etag",
        S3Response.quoteEtag(checkedPart ? PartChecksums.formatEtag(etag, checksums) : etag));
    return response;
  }

  private XmlElement parseDocument() {
    XmlElement document;
    try {
      document = XmlElement.parseDocument(buffer.toByteArray());
    } catch (IllegalArgumentException e) {
      throw new S3Exception(S3Exception.Code.MALFORMED_X_M_L, "The body is not well-formed XML");
    }
    RequestRules.checkDocument(operation, document);
    return document;
  }
}
