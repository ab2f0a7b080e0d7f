package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads a file's attributes from the version of its object that has {@code etag}. */
record AttributeReader(ObjectStore store, String key, String etag) {
  CompletableFuture<ObjectHead> readHead(ObjectSummary file, boolean includeTags) {
    return store
        .headObject(key)
        .thenCompose(
            head -> {
              if (!head.summary().etag().equals(etag)) {
                throw new ObjectStoreException(
                    Kind.PRECONDITION_FAILED,
                    "The object " + key + " has ETag " + head.summary().etag() + ", not " + etag);
              }
              ObjectMetadata shown =
                  key.startsWith(NamespacePath.RESERVED_NAME + "/")
                      ? head.metadata().restoreStorageClass()
                      : head.metadata();
              ObjectMetadata metadata =
                  new ObjectMetadata(
                          shown.contentType(),
                          FileInfo.removeStamp(shown.userMetadata()),
                          shown.headers())
                      .withHeaders(head.verbatimHeaders());
              return (includeTags ? readTags(head) : completedFuture(""))
                  .thenApply(
                      tags ->
                          new ObjectHead(
                              file,
                              metadata.withHeaders(Map.of(ObjectMetadata.TAGGING, tags)),
                              head.tagCount(),
                              head.missingMetadataCount(),
                              Map.of()));
            });
  }

  /** Not every store counts tags, and not every store or key pair can read them. */
  private CompletableFuture<String> readTags(ObjectHead head) {
    return Futures.recover(
        store.readTags(key),
        ObjectStoreException.class,
        failure -> {
          boolean refused =
              failure.getKind() == Kind.UNSUPPORTED || failure.getKind() == Kind.REJECTED;
          if (!refused || head.tagCount() > 0) {
            throw failure;
          }
          return completedFuture("");
        });
  }
}
