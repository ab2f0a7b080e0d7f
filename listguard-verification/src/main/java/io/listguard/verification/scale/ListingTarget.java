package io.listguard.verification.scale;

import io.listguard.client.listing.Listing;
import java.util.function.LongPredicate;

/** A directory whose listings can be checked. */
interface ListingTarget {
  String getPath();

  /** Returns the test for the digest of a listing that starts now. */
  LongPredicate startListing();

  /** Ends a reader's use of the directory. */
  default void release() {}

  default void checkListing(LongPredicate isExpectedDigest, Listing listing) {
    if (!isExpectedDigest.test(ListingDigest.hashListing(listing))) {
      throw ViolationException.forWrongAnswer(
          "The listing of "
              + getPath()
              + ", with "
              + listing.getEntryCount()
              + " entries, matches no expected state");
    }
  }
}
