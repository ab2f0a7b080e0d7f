package io.listguard.verification.scale;

import java.util.function.LongPredicate;

/** A directory whose listings can be checked. */
interface ListingTarget {
  String getPath();

  /** Returns the test for the digest of a listing that starts now. */
  LongPredicate startListing();

  /** Ends a reader's use of the directory. */
  default void release() {}

  default void checkListing(LongPredicate isExpectedDigest, DirectoryReader.Summary listing) {
    if (!isExpectedDigest.test(listing.digest())) {
      throw ViolationException.forWrongAnswer(
          "The listing of "
              + getPath()
              + ", with "
              + listing.entryCount()
              + " entries, matches no expected state");
    }
  }
}
