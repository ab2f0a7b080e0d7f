package io.listguard.verification.scale;

import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Lists with ListObjectsV2. An S3 client has no cache, so its two listings cost it the same. */
record GatewayReader(ObjectStore gateway) implements DirectoryReader {
  static final String ENDPOINT_VARIABLE = "LISTGUARD_GATEWAY_ENDPOINT";

  @Override
  public CompletableFuture<Summary> listDirectory(String path) {
    String prefix = path.substring(1) + "/";
    var entryCount = new AtomicLong();
    var digest = new AtomicLong();
    return ListPages.visit(
            gateway::listObjects,
            ListRequest.ofDirectory(prefix),
            page -> {
              for (ObjectSummary object : page.objects()) {
                String name = object.key().substring(prefix.length());
                digest.addAndGet(ListingDigest.hashEntry(name, object.size()));
              }
              for (String child : page.commonPrefixes()) {
                String name = child.substring(prefix.length(), child.length() - 1);
                digest.addAndGet(ListingDigest.hashEntry(name, ListingDigest.DIRECTORY_LENGTH));
              }
              entryCount.addAndGet(page.getKeyCount());
              return CompletableFuture.completedFuture(true);
            })
        .thenApply(unused -> new Summary(entryCount.get(), digest.get(), 0));
  }

  @Override
  public void clearCache(String path) {}
}
