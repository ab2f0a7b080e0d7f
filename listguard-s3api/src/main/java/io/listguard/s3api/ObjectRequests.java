package io.listguard.s3api;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.s3.XmlElement;
import io.listguard.s3api.S3Backend.RenameMode;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The requests that address one object. */
final class ObjectRequests {
  private record Source(S3Backend.ObjectReader reader, Instant renameTime) {
    /** A rename counts, unless the caller sends the object's own date and so has seen it. */
    boolean isModifiedSince(long millis) {
      long modifiedMillis = reader.getHead().summary().lastModified().toEpochMilli();
      return modifiedMillis > millis
          || (modifiedMillis < millis && renameTime.toEpochMilli() >= millis);
    }
  }

  private final S3Backend backend;

  ObjectRequests(S3Backend backend) {
    this.backend = backend;
  }

  CompletableFuture<S3Response> getObject(RequestHead request, boolean headOnly) {
    return openSource(request.key(), headOnly, request.headers(), "")
        .thenApply(
            source -> {
              S3Backend.ObjectReader reader = source.reader();
              ObjectSummary object = reader.getHead().summary();
              boolean modified = checkConditions(request.headers(), "", source);
              ByteRange range = modified ? selectRange(request, object) : null;
              var response = new S3Response(!modified ? 304 : range == null ? 200 : 206);
              response.range = range == null ? new ByteRange(0, object.size()) : range;
              response.source = modified && !headOnly ? reader : null;
              response
                  .headers
                  .set("etag", S3Response.quoteEtag(object.etag()))
                  .set("last-modified", DateFormatter.format(Date.from(object.lastModified())))
                  .set("accept-ranges", "bytes");
              AttributeHeaders.formatResponse(reader.getHead(), response.headers);
              AttributeHeaders.applyOverrides(request, response.headers);
              if (request.parameters().containsKey("partNumber") && object.etag().endsWith("-1")) {
                response.headers.set("x-amz-mp-parts-count", 1);
              }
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

  private CompletableFuture<Source> openSource(
      String key, boolean headOnly, HttpHeaders headers, String prefix) {
    boolean hasDateCondition =
        headers.contains(prefix + "if-modified-since")
            || headers.contains(prefix + "if-unmodified-since");
    return backend
        .openReader(key, headOnly)
        .thenCompose(
            reader ->
                hasDateCondition
                    ? backend.findRenameTime(key).thenApply(time -> new Source(reader, time))
                    : CompletableFuture.completedFuture(new Source(reader, Instant.EPOCH)));
  }

  /** Returns null for the whole object. */
  private static @Nullable ByteRange selectRange(RequestHead request, ObjectSummary object) {
    HttpHeaders headers = request.headers();
    if (request.parameters().containsKey("partNumber")) {
      return selectPart(request, object);
    }
    String validator = headers.get("if-range");
    boolean current =
        validator == null
            || validator.equals(S3Response.quoteEtag(object.etag()))
            || parseDate(headers, "if-range", -1) == object.lastModified().toEpochMilli();
    return current ? ByteRange.parse(headers.get("range"), object.size()) : null;
  }

  /** Only the ETag of a multipart object has a hyphen, which precedes the part count. */
  private static @Nullable ByteRange selectPart(RequestHead request, ObjectSummary object) {
    int partNumber = request.getPartNumber();
    if (request.headers().contains("range")) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST, "Range and partNumber exclude each other");
    }
    if (object.etag().contains("-") && !object.etag().endsWith("-1")) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          "The part sizes of " + object.key() + " are not stored; use Range instead of partNumber");
    }
    if (partNumber > 1) {
      throw new S3Exception(
          S3Exception.Code.INVALID_PART_NUMBER,
          object.key() + " has one part, and no part " + partNumber);
    }
    return object.size() == 0 ? null : new ByteRange(0, object.size());
  }

  CompletableFuture<S3Response> getTags(RequestHead request) {
    return backend
        .openReader(request.key(), /* headOnly= */ true)
        .thenCompose(S3Backend.ObjectReader::readMetadata)
        .thenApply(
            metadata ->
                ObjectTags.formatResponse(
                    metadata.headers().getOrDefault(ObjectMetadata.TAGGING, "")));
  }

  /** Throws if If-Match or If-Unmodified-Since fails, and returns false for "not modified". */
  private static boolean checkConditions(HttpHeaders headers, String prefix, Source source) {
    ObjectSummary object = source.reader().getHead().summary();
    String match = headers.get(prefix + "if-match");
    if (match != null
        ? !matchesEtag(match, object)
        : source.isModifiedSince(
            parseDate(headers, prefix + "if-unmodified-since", Long.MAX_VALUE))) {
      throw new S3Exception(
          S3Exception.Code.PRECONDITION_FAILED, "A precondition does not hold for " + object.key());
    }
    String noneMatch = headers.get(prefix + "if-none-match");
    return noneMatch != null
        ? !matchesEtag(noneMatch, object)
        : source.isModifiedSince(parseDate(headers, prefix + "if-modified-since", Long.MIN_VALUE));
  }

  /** HTTP says to ignore a malformed date. */
  private static long parseDate(HttpHeaders headers, String name, long defaultMillis) {
    Date date = DateFormatter.parseHttpDate(headers.get(name, ""));
    return date == null ? defaultMillis : date.toInstant().toEpochMilli();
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
    String sourceKey = source.substring(request.bucket().length() + 1);
    if (!part
        && sourceKey.equals(request.key())
        && !AttributeHeaders.changesAttributes(request.headers())) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST,
          "A copy of " + sourceKey + " onto itself must change an attribute");
    }
    Supplier<CompletableFuture<String>> copy = () -> copyBytes(request, sourceKey, part);
    return (part ? copy.get() : backend.runCopy(copy))
        .thenApply(
            etag ->
                new XmlBuilder(part ? "CopyPartResult" : "CopyObjectResult")
                    .add("ETag", S3Response.quoteEtag(etag))
                    .add("LastModified", backend.getTime())
                    .toResponse(200));
  }

  private CompletableFuture<String> copyBytes(RequestHead request, String sourceKey, boolean part) {
    return openSource(sourceKey, /* headOnly= */ false, request.headers(), "x-amz-copy-source-")
        .thenCompose(
            opened -> {
              S3Backend.ObjectReader reader = opened.reader();
              ObjectSummary object = reader.getHead().summary();
              backend.checkCopySource(
                  request.headers().get("x-amz-copy-source-if-match"),
                  () -> checkSourceConditions(request, opened));
              ByteRange range = selectCopyRange(request, object);
              if (range.length() > ObjectStore.MAX_REQUEST_BYTES) {
                throw new S3Exception(
                    S3Exception.Code.INVALID_REQUEST,
                    "The copy source is larger than " + ObjectStore.MAX_REQUEST_BYTES + " bytes");
              }
              return (part ? openWriter(request) : openCopyWriter(request, reader))
                  .thenCompose(writer -> range.copy(reader, writer));
            });
  }

  private static void checkSourceConditions(RequestHead request, Source source) {
    if (!checkConditions(request.headers(), "x-amz-copy-source-", source)) {
      throw new S3Exception(
          S3Exception.Code.PRECONDITION_FAILED, "The copy source is not modified");
    }
  }

  private CompletableFuture<S3Backend.ObjectWriter> openCopyWriter(
      RequestHead request, S3Backend.ObjectReader source) {
    CompletableFuture<ObjectMetadata> original =
        AttributeHeaders.isReplaced(request.headers(), "tagging")
            ? CompletableFuture.completedFuture(source.getHead().metadata())
            : source.readMetadata();
    return original.thenCompose(
        metadata ->
            backend.openWriter(
                request.key(),
                AttributeHeaders.parseCopyRequest(request.headers(), metadata),
                request.getWriteCondition()));
  }

  /** Unlike the range of a read, that of a copy must be valid and end within the object. */
  private static ByteRange selectCopyRange(RequestHead request, ObjectSummary source) {
    String header = request.headers().get("x-amz-copy-source-range");
    if (header == null) {
      return new ByteRange(0, source.size());
    }
    ByteRange range = ByteRange.parse(header, Long.MAX_VALUE);
    if (range == null || range.offset() + range.length() > source.size()) {
      throw new S3Exception(
          range == null ? S3Exception.Code.INVALID_ARGUMENT : S3Exception.Code.INVALID_RANGE,
          "x-amz-copy-source-range "
              + header
              + " is not within a source of "
              + source.size()
              + " bytes");
    }
    return range;
  }

  /** As in S3, the source may start with the bucket's name. */
  CompletableFuture<S3Response> renameObject(RequestHead request) {
    // SDKs send this header as their caller encoded it, so "+" may be itself or a space.
    if (request.headers().get("x-amz-rename-source", "").contains("+")) {
      throw new S3Exception(
          S3Exception.Code.INVALID_ARGUMENT,
          "x-amz-rename-source has an ambiguous '+'; encode it as %2B, or a space as %20");
    }
    String source = request.getPathHeader("x-amz-rename-source");
    String sourceKey =
        source.startsWith(request.bucket() + "/")
            ? source.substring(request.bucket().length() + 1)
            : source;
    var mode = RenameMode.valueOf(request.headers().get(RenameMode.HEADER, "REFUSE"));
    if (mode != RenameMode.REFUSE
        && !request.getWriteCondition().equals(S3Backend.WriteCondition.NONE)) {
      throw new S3Exception(
          S3Exception.Code.INVALID_REQUEST,
          RenameMode.HEADER + " excludes If-Match and If-None-Match");
    }
    return backend
        .renameObject(sourceKey, request.key(), request.getWriteCondition(), mode)
        .thenApply(unused -> new S3Response(200));
  }

  CompletableFuture<S3Response> createUpload(RequestHead request) {
    return backend
        .createUpload(request.key(), request.getMetadata())
        .thenApply(
            upload ->
                describeObject("InitiateMultipartUploadResult", request)
                    .add("UploadId", PartChecksums.formatUploadId(request, upload.uploadId()))
                    .toResponse(200));
  }

  CompletableFuture<S3Response> completeUpload(RequestHead request, XmlElement document) {
    List<UploadedPart> parts = document.getChildren("Part").map(PartChecksums::parsePart).toList();
    if (parts.isEmpty()
        || !Comparators.isInStrictOrder(parts, Comparator.comparingInt(UploadedPart::partNumber))) {
      throw new S3Exception(
          S3Exception.Code.INVALID_PART_ORDER, "Expected one or more parts in ascending order");
    }
    String length = request.headers().get("x-amz-mp-object-size");
    CompletableFuture<String> completion =
        length == null
            ? backend.completeUpload(request.getUpload(), parts, request.getWriteCondition())
            : backend.completeUpload(
                request.getUpload(), parts, request.getWriteCondition(), Long.parseLong(length));
    return completion.thenApply(
        etag ->
            describeObject("CompleteMultipartUploadResult", request)
                .add("ETag", S3Response.quoteEtag(etag))
                .toResponse(200));
  }

  private static XmlBuilder describeObject(String rootName, RequestHead request) {
    return new XmlBuilder(rootName).add("Bucket", request.bucket()).add("Key", request.key());
  }
}
