package io.listguard.verification.scale;

/** The calls per second of the nightly cycle. */
record NightlyRates(
    double listings,
    double lookups,
    double creates,
    double deletes,
    double opens,
    double mergedListings,
    double coldListings,
    double directoryChanges) {
  static final int COLD_LISTINGS_PER_SECOND = 20;

  /** Ten creates and ten deletes in one directory of each size class. */
  static final int DIRECTORY_CHANGES_PER_SECOND = 20 * NightlyWorkload.SIZE_CLASS_COUNT;

  NightlyRates multiplyBy(double factor) {
    return new NightlyRates(
        factor * listings,
        factor * lookups,
        factor * creates,
        factor * deletes,
        factor * opens,
        factor * mergedListings,
        factor * coldListings,
        factor * directoryChanges);
  }

  NightlyRates withListings(double listingRate) {
    return new NightlyRates(
        listingRate,
        lookups,
        creates,
        deletes,
        opens,
        mergedListings,
        coldListings,
        directoryChanges);
  }

  /** Returns one generator's rates. Each has its own changing directories, at their full rate. */
  NightlyRates getShare(LoadGenerator generator) {
    NightlyRates share = multiplyBy(1.0 / generator.count);
    return new NightlyRates(
        share.listings,
        share.lookups,
        share.creates,
        share.deletes,
        share.opens,
        share.mergedListings,
        share.coldListings,
        Math.max(share.directoryChanges, Math.min(directoryChanges, DIRECTORY_CHANGES_PER_SECOND)));
  }

  /** Returns the directories of each size class among which the changes are divided. */
  int getChangingDirectoryCount() {
    return (int) Math.ceil(directoryChanges / DIRECTORY_CHANGES_PER_SECOND - 1e-9);
  }
}
