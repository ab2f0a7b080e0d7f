package io.listguard.verification.scale;

import io.listguard.common.ValueType;
import java.time.Duration;
import java.util.List;

/** The default sizes of a run of the nightly cycle. */
enum NightlyProfile {
  FULL(40_000_000, 90, 300, 600, 5000, 6000),
  ONE_MACHINE(5_000_000, 90, 300, 300, 5000, 6000),
  PRODUCTION(5_000_000, 90, 300, 600, 5000, 6000),
  PARTITIONS(5_000_000, 90, 300, 600, 5000, 6000),
  TUNING(1_000_000, 5, 30, 60, 5000, 6000),
  SMALL(8000, 5, 0, 30, 200, 60);

  final int fileCount;
  final Duration lag;
  final Duration warmUp;
  final Duration duration;

  /** Of listings, and of creates, deletes and opens each. */
  final int callsPerSecond;

  final int writerCount;

  NightlyProfile(
      int fileCount,
      int lagSeconds,
      int warmUpSeconds,
      int durationSeconds,
      int callsPerSecond,
      int writerCount) {
    this.fileCount = fileCount;
    this.lag = Duration.ofSeconds(lagSeconds);
    this.warmUp = Duration.ofSeconds(warmUpSeconds);
    this.duration = Duration.ofSeconds(durationSeconds);
    this.callsPerSecond = callsPerSecond;
    this.writerCount = writerCount;
  }

  /** Returns the rates at load factor 1, for {@code listingRate} listings a second. */
  NightlyRates getRates(int listingRate) {
    return new NightlyRates(
        listingRate,
        2.0 * listingRate,
        callsPerSecond,
        callsPerSecond,
        callsPerSecond,
        callsPerSecond / 100.0,
        NightlyRates.COLD_LISTINGS_PER_SECOND,
        NightlyRates.DIRECTORY_CHANGES_PER_SECOND);
  }

  boolean hasProductionConditions() {
    return this == PRODUCTION || this == PARTITIONS;
  }

  long getImportedFileCount() {
    return hasProductionConditions() ? 35_000_000 : 0;
  }

  /** Returns the median, and the mean, of the store's delay. */
  Duration getStoreLatency() {
    return Duration.ofMillis(hasProductionConditions() ? 20 : 0);
  }

  ClientPool.CallPolicy getCallPolicy() {
    return hasProductionConditions()
        ? ClientPool.CallPolicy.CLIENT_DEFAULTS
        : ClientPool.CallPolicy.RETRYING;
  }

  List<Integer> getDirectorySizes() {
    return this == SMALL ? List.of(5, 20, 50, 200, 500) : List.of(10, 100, 1000, 10_000, 100_000);
  }

  @Override
  public String toString() {
    return ValueType.formatConstant(this);
  }
}
