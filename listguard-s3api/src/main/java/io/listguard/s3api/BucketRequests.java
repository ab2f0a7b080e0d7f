package io.listguard.s3api;

import com.google.common.base.Strings;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.objectstore.s3.XmlElement;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The requests that address a whole bucket: listings and DeleteObjects. */
final class BucketRequests {
  private final S3Backend backend;

  BucketRequests(S3Backend backend) {
    this.backend = backend;
  }

  CompletableFuture<S3Response> listObjects(RequestHead request) {
    boolean version2 = request.getParameter("list-type").equals("2");
    int maxKeys =
        Math.min(
            ObjectStore.MAX_KEYS_PER_REQUEST,
            Integer.parseInt(request.parameters().getOrDefault("max-keys", "1000")));
    if (maxKeys < 0) {
      throw new IllegalArgumentException("max-keys " + maxKeys + " is negative");
    }
    String prefix = request.getParameter("prefix");
    String delimiter = request.getParameter("delimiter");
    String startAfter = request.getParameter(version2 ? "start-after" : "marker");
    if (!version2
        && !delimiter.isEmpty()
        && startAfter.length() > prefix.length()
        && startAfter.endsWith(delimiter)) {
      // A marker that is a common prefix skips the keys under it.
      startAfter += Character.toString(Character.MAX_CODE_POINT);
    }
    var query =
        new ListRequest(
            prefix,
            delimiter,
            startAfter,
            Strings.emptyToNull(request.getParameter("continuation-token")),
            maxKeys);
    CompletableFuture<ListPage> page =
        maxKeys == 0
            ? CompletableFuture.completedFuture(new ListPage(List.of(), List.of(), null))
            : version2 ? backend.listObjects(query) : listNonEmptyPage(query);
    return page.thenApply(result -> formatPage(request, query, result, version2));
  }

  /** Version 1 resumes from a page's last key, so a truncated page must have one. */
  private CompletableFuture<ListPage> listNonEmptyPage(ListRequest query) {
    return backend
        .listObjects(query)
        .thenCompose(
            page ->
                page.objects().isEmpty()
                        && page.commonPrefixes().isEmpty()
                        && page.nextContinuationToken() != null
                    ? listNonEmptyPage(query.withContinuationToken(page.nextContinuationToken()))
                    : CompletableFuture.completedFuture(page));
  }

  private static String encodeKey(RequestHead request, String key) {
    return request.getParameter("encoding-type").equals("url")
        ? SignatureV4.PATH_ESCAPER.escape(key)
        : key;
  }

  private static S3Response formatPage(
      RequestHead request, ListRequest query, ListPage page, boolean version2) {
    var xml =
        new XmlBuilder("ListBucketResult")
            .add("Name", request.bucket())
            .add("Prefix", encodeKey(request, query.prefix()))
            .add("Delimiter", Strings.emptyToNull(encodeKey(request, query.delimiter())))
            .add("EncodingType", request.parameters().get("encoding-type"))
            .add("MaxKeys", query.maxKeys())
            .add("IsTruncated", page.nextContinuationToken() != null);
    if (version2) {
      xml.add("KeyCount", page.objects().size() + page.commonPrefixes().size())
          .add("StartAfter", Strings.emptyToNull(encodeKey(request, query.startAfter())))
          .add("ContinuationToken", query.continuationToken())
          .add("NextContinuationToken", page.nextContinuationToken());
    } else {
      xml.add("Marker", encodeKey(request, request.getParameter("marker")));
      if (page.nextContinuationToken() != null) {
        Stream.concat(
                page.objects().stream().map(ObjectSummary::key), page.commonPrefixes().stream())
            .max(
                Comparator.comparing(
                    key -> key.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned))
            .ifPresent(last -> xml.add("NextMarker", encodeKey(request, last)));
      }
    }
    for (ObjectSummary object : page.objects()) {
      xml.open("Contents")
          .add("Key", encodeKey(request, object.key()))
          .add("LastModified", object.lastModified())
          .add("ETag", S3Response.quoteEtag(object.etag()))
          .add("Size", object.size())
          .add("StorageClass", "STANDARD")
          .close();
    }
    page.commonPrefixes()
        .forEach(
            prefix -> xml.open("CommonPrefixes").add("Prefix", encodeKey(request, prefix)).close());
    return xml.toResponse(200);
  }

  CompletableFuture<S3Response> listUploads(RequestHead request) {
    var marker =
        new MultipartUpload(
            request.getParameter("key-marker"), request.getParameter("upload-id-marker"));
    return backend
        .listUploads(request.getParameter("prefix"), marker.key().isEmpty() ? null : marker)
        .thenApply(
            page -> {
              var xml =
                  new XmlBuilder("ListMultipartUploadsResult")
                      .add("Bucket", request.bucket())
                      .add("EncodingType", request.parameters().get("encoding-type"))
                      .add("IsTruncated", page.nextStartAfter() != null);
              if (page.nextStartAfter() != null) {
                MultipartUpload last = page.uploads().get(page.uploads().size() - 1).upload();
                xml.add("NextKeyMarker", encodeKey(request, last.key()))
                    .add("NextUploadIdMarker", last.uploadId());
              }
              page.uploads()
                  .forEach(
                      pending ->
                          xml.open("Upload")
                              .add("Key", encodeKey(request, pending.upload().key()))
                              .add("UploadId", pending.upload().uploadId())
                              .add("Initiated", pending.initiated())
                              .close());
              return xml.toResponse(200);
            });
  }

  private static S3Backend.DeleteTarget parseDeleteTarget(XmlElement object) {
    String etag = object.findText("ETag");
    return new S3Backend.DeleteTarget(
        object.getText("Key"), etag == null ? null : RequestHead.unquoteEtag(etag));
  }

  CompletableFuture<S3Response> deleteObjects(XmlElement document) {
    List<S3Backend.DeleteTarget> targets =
        document.getChildren("Object").map(BucketRequests::parseDeleteTarget).toList();
    List<String> keys = targets.stream().map(S3Backend.DeleteTarget::key).toList();
    if (keys.isEmpty() || keys.size() > ObjectStore.MAX_KEYS_PER_REQUEST) {
      throw new S3Exception(
          S3Exception.Code.MALFORMED_X_M_L, "Expected 1 to 1000 keys, not " + keys.size());
    }
    for (String condition : List.of("LastModifiedTime", "Size", "VersionId")) {
      if (document.getChildren("Object").anyMatch(object -> object.findText(condition) != null)) {
        throw new S3Exception(
            S3Exception.Code.NOT_IMPLEMENTED, "DeleteObjects does not support " + condition);
      }
    }
    boolean quiet = Boolean.parseBoolean(document.findText("Quiet"));
    return backend
        .deleteObjects(targets)
        .thenCompose(
            results ->
                Futures.mapAll(
                    results,
                    result ->
                        result.handle(
                            (unused, failure) ->
                                Optional.ofNullable(failure).map(S3Errors::convert))))
        .thenApply(
            errors -> {
              var xml = new XmlBuilder("DeleteResult");
              for (int i = 0; i < keys.size(); i++) {
                if (errors.get(i).isPresent()) {
                  S3Errors.describe(xml.open("Error").add("Key", keys.get(i)), errors.get(i).get())
                      .close();
                } else if (!quiet) {
                  xml.open("Deleted").add("Key", keys.get(i)).close();
                }
              }
              return xml.toResponse(200);
            });
  }
}
