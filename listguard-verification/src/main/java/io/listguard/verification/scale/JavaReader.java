package io.listguard.verification.scale;

import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.Listing;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Lists through the Java client's cursor. {@code executor} reads the large listings. */
record JavaReader(ListGuardClient client, Executor executor) implements DirectoryReader {
  /** A longer check would delay the other clients of an event loop by milliseconds. */
  private static final int MAX_INLINE_CHECK_ENTRIES = 20_000;

  @Override
  public CompletableFuture<Summary> listDirectory(String path) {
    return client
        .listAsync(path)
        .thenCompose(
            listing ->
                listing.getEntryCount() <= MAX_INLINE_CHECK_ENTRIES
                    ? CompletableFuture.completedFuture(summarizeListing(listing))
                    : CompletableFuture.supplyAsync(() -> summarizeListing(listing), executor));
  }

  private static Summary summarizeListing(Listing listing) {
    return new Summary(
        listing.getEntryCount(), ListingDigest.hashListing(listing), listing.getByteCount());
  }

  @Override
  public void clearCache(String path) {
    client.clearListingCache(path);
  }
}
