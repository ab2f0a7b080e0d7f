package io.listguard.s3api;

import io.listguard.common.Futures;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadPage;
import io.listguard.objectstore.s3.XmlElement;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The requests that address a whole bucket, except ListObjects. */
final class BucketRequests {
  private final S3Backend backend;

  BucketRequests(S3Backend backend) {
    this.backend = backend;
  }

  S3Response headBucket() {
    var response = new S3Response(200);
    response.headers.set("x-amz-bucket-region", backend.getProperties().region());
    return response;
  }

  S3Response getLocation() {
    String region = backend.getProperties().region();
    // S3 reports its first region as an empty constraint.
    return new XmlBuilder("LocationConstraint")
        .addText(region.equals("us-east-1") ? "" : region)
        .toResponse(200);
  }

  S3Response listBuckets(RequestHead request, String bucketName) {
    String region = backend.getProperties().region();
    var xml = new XmlBuilder("ListAllMyBucketsResult").open("Buckets");
    if (bucketName.startsWith(request.getParameter("prefix"))
        && request.parameters().getOrDefault("bucket-region", region).equals(region)) {
      // Clients require a creation date, which is not known.
      xml.open("Bucket")
          .add("Name", bucketName)
          .add("CreationDate", Instant.EPOCH)
          .add("BucketRegion", region)
          .close();
    }
    addOwner(xml.close(), backend.getProperties());
    return xml.add("Prefix", request.parameters().get("prefix")).toResponse(200);
  }

  static void addOwner(XmlBuilder xml, BucketProperties properties) {
    if (!properties.owner().isEmpty()) {
      xml.open("Owner").add("ID", properties.owner()).close();
    }
  }

  CompletableFuture<S3Response> listUploads(RequestHead request) {
    var marker =
        new MultipartUpload(
            request.getParameter("key-marker"),
            PartChecksums.getBackendId(request.getParameter("upload-id-marker")));
    int maxUploads = Integer.parseInt(request.parameters().getOrDefault("max-uploads", "1000"));
    return backend
        .listUploads(request.getParameter("prefix"), marker.key().isEmpty() ? null : marker)
        .thenApply(
            page ->
                page.uploads().size() <= maxUploads
                    ? page
                    : new UploadPage(
                        page.uploads().subList(0, maxUploads),
                        page.uploads().get(maxUploads - 1).upload()))
        .thenApply(
            page -> {
              var xml =
                  new XmlBuilder("ListMultipartUploadsResult")
                      .add("Bucket", request.bucket())
                      .add("EncodingType", request.parameters().get("encoding-type"))
                      .add("IsTruncated", page.nextStartAfter() != null);
              if (page.nextStartAfter() != null) {
                MultipartUpload last = page.uploads().get(page.uploads().size() - 1).upload();
                xml.add("NextKeyMarker", request.encodeKey(last.key()))
                    .add("NextUploadIdMarker", last.uploadId());
              }
              page.uploads()
                  .forEach(
                      pending ->
                          xml.open("Upload")
                              .add("Key", request.encodeKey(pending.upload().key()))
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
