package io.listguard.s3api;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.s3.XmlElement;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The requests that address one object. */
final class ObjectRequests {
  private final S3Backend backend;

  ObjectRequests(S3Backend backend) {
    this.backend = backend;
  }

  CompletableFuture<S3Response> getObject(RequestHead request, boolean headOnly) {
    return backend
        .openReader(request.key(), headOnly)
        .thenApply(
            reader -> {
              ObjectSummary object = reader.getHead().summary();
              boolean modified = checkConditions(request.headers(), "", object);
              ByteRange range =
                  modified ? ByteRange.parse(request.headers().get("range"), object.size()) : null;
              var response = new S3Response(!modified ? 304 : range == null ? 200 : 206);
              response.range = range == null ? new ByteRange(0, object.size()) : range;
              response.source = modified && !headOnly ? reader : null;
              response
                  .headers
                  .set("etag", S3Response.quoteEtag(object.etag()))
                  .set("last-modified", DateFormatter.format(Date.from(object.lastModified())))
                  .set("accept-ranges", "bytes");
              AttributeHeaders.formatResponse(reader.getHead().metadata(), response.headers);
              if (range != null) {
                response.headers.set(
                    "content-range",
                    "bytes "
                        + range.offset()
                        + "-"
                        + (range.offset() + range.length() - 1)
                        + "/"
                        + object.size());
              }
              return response;
            });
  }

  CompletableFuture<S3Response> getTags(RequestHead request) {
    return backend
        .openReader(request.key(), /* headOnly= */ true)
        .thenApply(
            reader ->
                ObjectTags.formatResponse(
                    reader
                        .getHead()
                        .metadata()
                        .headers()
                        .getOrDefault(AttributeHeaders.TAGGING, "")));
  }

  /** Throws if If-Match or If-Unmodified-Since fails, and returns false for "not modified". */
  private static boolean checkConditions(HttpHeaders headers, String prefix, ObjectSummary object) {
    long modifiedMillis = object.lastModified().toEpochMilli();
    String match = headers.get(prefix + "if-match");
    if (match != null
        ? !matchesEtag(match, object)
        : modifiedMillis > headers.getTimeMillis(prefix + "if-unmodified-since", Long.MAX_VALUE)) {
      throw new S3Exception(
          S3Exception.Code.PRECONDITION_FAILED, "A precondition does not hold for " + object.key());
    }
    String noneMatch = headers.get(prefix + "if-none-match");
    return noneMatch != null
        ? !matchesEtag(noneMatch, object)
        : modifiedMillis > headers.getTimeMillis(prefix + "if-modified-since", Long.MIN_VALUE);
  }

  private static boolean matchesEtag(String header, ObjectSummary object) {
    return Splitter.on(',')
        .splitToStream(header)
        .map(RequestHead::unquoteEtag)
        .anyMatch(etag -> etag.equals("*") || etag.equals(object.etag()));
  }

  CompletableFuture<S3Backend.ObjectWriter> openWriter(RequestHead request) {
    return request.parameters().containsKey("uploadId")
        ? backend.openPartWriter(request.getUpload(), request.getPartNumber())
        : backend.openWriter(request.key(), request.getMetadata(), request.getWriteCondition());
  }

  CompletableFuture<S3Response> copyObject(RequestHead request, boolean part) {
    String source = request.getPathHeader("x-amz-copy-source");
    if (!source.startsWith(request.bucket() + "/")) {
      throw new S3Exception(
          S3Exception.Code.NO_SUCH_BUCKET,
          "The copy source " + source + " is not in bucket " + request.bucket());
    }
    return backend
        .openReader(source.substring(request.bucket().length() + 1), /* headOnly= */ false)
        .thenCompose(
            reader -> {
              ObjectSummary object = reader.getHead().summary();
              if (!checkConditions(request.headers(), "x-amz-copy-source-", object)) {
                throw new S3Exception(
                    S3Exception.Code.PRECONDITION_FAILED, "The copy source is not modified");
              }
              ByteRange range =
                  Objects.requireNonNullElse(
                      ByteRange.parse(
                          request.headers().get("x-amz-copy-source-range"), object.size()),
                      new ByteRange(0, object.size()));
              if (range.length() > ObjectStore.MAX_REQUEST_BYTES) {
                throw new S3Exception(
                    S3Exception.Code.INVALID_REQUEST,
                    "The copy source is larger than " + ObjectStore.MAX_REQUEST_BYTES + " bytes");
              }
              return (part
                      ? openWriter(request)
                      : backend.openWriter(
                          request.key(),
                          AttributeHeaders.parseCopyRequest(
                              request.headers(), reader.getHead().metadata()),
                          request.getWriteCondition()))
                  .thenCompose(writer -> range.copy(reader, writer));
            })
        .thenApply(
            etag ->
                new XmlBuilder(part ? "CopyPartResult" : "CopyObjectResult")
                    .add("ETag", S3Response.quoteEtag(etag))
                    .add("LastModified", backend.getTime())
                    .toResponse(200));
  }

  /** As in S3, the source may start with the bucket's name. */
  CompletableFuture<S3Response> renameObject(RequestHead request) {
    String source = request.getPathHeader("x-amz-rename-source");
    String sourceKey =
        source.startsWith(request.bucket() + "/")
            ? source.substring(request.bucket().length() + 1)
            : source;
    return backend
        .renameObject(sourceKey, request.key(), request.getWriteCondition())
        .thenApply(unused -> new S3Response(200));
  }

  CompletableFuture<S3Response> createUpload(RequestHead request) {
    return backend
        .createUpload(request.key(), request.getMetadata())
        .thenApply(
            upload ->
                describeObject("InitiateMultipartUploadResult", request)
                    .add("UploadId", upload.uploadId())
                    .toResponse(200));
  }

  CompletableFuture<S3Response> completeUpload(RequestHead request, XmlElement document) {
    List<UploadedPart> parts =
        document
            .getChildren("Part")
            .map(
                part ->
                    new UploadedPart(
                        Integer.parseInt(part.getText("PartNumber").strip()),
                        RequestHead.unquoteEtag(part.getText("ETag"))))
            .toList();
    if (parts.isEmpty()
        || !Comparators.isInStrictOrder(parts, Comparator.comparingInt(UploadedPart::partNumber))) {
      throw new S3Exception(
          S3Exception.Code.INVALID_PART_ORDER, "Expected one or more parts in ascending order");
    }
    return backend
        .completeUpload(request.getUpload(), parts, request.getWriteCondition())
        .thenApply(
            etag ->
                describeObject("CompleteMultipartUploadResult", request)
                    .add("ETag", S3Response.quoteEtag(etag))
                    .toResponse(200));
  }

  private static XmlBuilder describeObject(String rootName, RequestHead request) {
    return new XmlBuilder(rootName).add("Bucket", request.bucket()).add("Key", request.key());
  }
}
