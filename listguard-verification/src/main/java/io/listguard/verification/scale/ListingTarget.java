package io.listguard.verification.scale;

import io.listguard.client.listing.Listing;

/** A directory whose listings can be checked. */
interface ListingTarget {
  String getPath();

  /** Returns the version that a listing which starts now must at least show. */
  int getAcknowledgedVersion();

  boolean isExpectedDigest(int minVersion, long digest);

  /** Ends a reader's use of the directory. */
  default void release() {}

  default void checkListing(int minVersion, Listing listing) {
    if (!isExpectedDigest(minVersion, ListingDigest.hashListing(listing))) {
      throw ViolationException.forWrongAnswer(
          "The listing of "
              + getPath()
              + ", with "
              + listing.getEntryCount()
              + " entries, matches no expected state");
    }
  }
}
