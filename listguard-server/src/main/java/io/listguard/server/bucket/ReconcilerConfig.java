package io.listguard.server.bucket;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Parameters of the reconciler. The settings below describe them. */
public record ReconcilerConfig(
    long incarnation,
    Duration lagBound,
    Duration longestRequest,
    Duration clockMargin,
    Duration copyDelay,
    Duration temporaryCopyDelay,
    Duration deleteGrace,
    Duration tombstoneRetention,
    Duration leaseDuration,
    Duration ownershipGrace,
    int maxStoreRequests,
    int maxDirectoryRate,
    int maxImportScans,
    int maxImportEntries,
    long maxSingleCopyBytes,
    boolean assumesNoKmsContext,
    String bucketLocation,
    String secretFingerprint) {
  private static final Duration MIN_LEASE_DURATION = Duration.ofSeconds(15);
  private static final Duration MIN_REQUEST_WINDOW = Duration.ofSeconds(3);
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofMillis(250);

  private static final Setting<Integer> COPY_DELAY =
      Setting.ofInt(
          "reconciler.copy-delay-percent",
          100,
          0,
          10_000_000,
          "The delay before a file is copied to its natural key, in percent of the lag bound.");
  private static final Setting<Integer> TEMPORARY_COPY_DELAY =
      Setting.ofInt(
          "reconciler.temporary-copy-delay-percent",
          1000,
          0,
          10_000_000,
          "The copy delay under a name such as `_temporary`, in percent of the lag bound.");
  private static final Setting<Integer> DELETE_GRACE =
      Setting.ofInt(
          "reconciler.delete-grace-percent",
          100,
          100,
          10_000_000,
          "How long open readers can still read a released object, in percent of the lag bound.");
  private static final Setting<Integer> TOMBSTONE_RETENTION =
      Setting.ofInt(
          "reconciler.tombstone-retention-percent",
          24_000,
          100,
          10_000_000,
          "How long a deleted object stays hidden after its delete was verified, in case the store shows it again, in percent of the lag bound.");
  private static final Setting<Integer> LEASE_DURATION =
      Setting.ofInt(
          "reconciler.upload-lease-percent",
          400,
          200,
          10_000_000,
          "The duration of an upload lease, in percent of the lag bound. It is at least 15 s.");
  private static final Setting<Duration> OWNERSHIP_GRACE =
      Setting.ofDuration(
          "reconciler.ownership-grace",
          "2m",
          "How long a node keeps serving while it cannot reach the store, and so could miss a takeover. A restore waits for the longest value that the cluster has had.");
  public static final Setting<Duration> CLOCK_MARGIN =
      Setting.ofDuration(
          "reconciler.clock-margin",
          "1s",
          "The largest difference between the clocks of the store's servers.");
  private static final int MIN_INITIAL_STORE_REQUESTS = 512;
  private static final Setting<Integer> MAX_STORE_REQUESTS =
      Setting.ofInt(
          "reconciler.max-store-requests",
          1536,
          1,
          65_536,
          "The most store writes that one node's reconciler has in flight. It starts at a quarter of this (at least 512, or all of a lower value), which also bounds its reads, and sends more while work waits and the store neither throttles nor slows down.");
  private static final Setting<Integer> MAX_DIRECTORY_RATE =
      Setting.ofInt(
          "reconciler.max-directory-rate",
          3500,
          100,
          10_000_000,
          "The number of files per second that are copied after the rename of one directory, or released after its delete. The default is S3's write rate for one prefix.");
  private static final Setting<Integer> MAX_IMPORT_SCANS =
      Setting.ofInt(
          "reconciler.max-import-scans",
          16,
          1,
          1024,
          "The number of directories that one node imports at a time. Each holds up to 8,000 keys in memory.");
  private static final Setting<Integer> MAX_IMPORT_ENTRIES =
      Setting.ofInt(
          "reconciler.max-import-entries",
          8000,
          1,
          1_000_000,
          "The number of imported entries that one node commits at a time. More import faster, and delay clients longer.");
  private static final Setting<Long> MAX_SINGLE_COPY_SIZE =
      Setting.ofSize(
          "reconciler.max-single-copy-size",
          "128MiB",
          "A larger file is copied in parts of this size. Limited to the range 5 MiB to 5 GiB.");
  private static final Setting<Boolean> ASSUME_NO_KMS_CONTEXT =
      Setting.ofBoolean(
          "reconciler.assume-no-kms-context",
          false,
          "Copies a directly written SSE-KMS object after a rename, although the store does not return its encryption context. Set it if no direct writer sends one.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          COPY_DELAY,
          TEMPORARY_COPY_DELAY,
          DELETE_GRACE,
          TOMBSTONE_RETENTION,
          LEASE_DURATION,
          OWNERSHIP_GRACE,
          CLOCK_MARGIN,
          MAX_STORE_REQUESTS,
          MAX_DIRECTORY_RATE,
          MAX_IMPORT_SCANS,
          MAX_IMPORT_ENTRIES,
          MAX_SINGLE_COPY_SIZE,
          ASSUME_NO_KMS_CONTEXT);

  public static ReconcilerConfig from(
      Settings settings,
      long incarnation,
      Duration lagBound,
      Duration longestRequest,
      String secretFingerprint) {
    Function<Setting<Integer>, Duration> scale =
        percent -> lagBound.multipliedBy(settings.get(percent)).dividedBy(100);
    return new ReconcilerConfig(
        incarnation,
        lagBound,
        longestRequest,
        settings.get(CLOCK_MARGIN),
        scale.apply(COPY_DELAY),
        scale.apply(TEMPORARY_COPY_DELAY),
        scale.apply(DELETE_GRACE),
        scale.apply(TOMBSTONE_RETENTION),
        Comparators.max(MIN_LEASE_DURATION, scale.apply(LEASE_DURATION)),
        Comparators.max(MIN_REQUEST_WINDOW, settings.get(OWNERSHIP_GRACE)),
        settings.get(MAX_STORE_REQUESTS),
        settings.get(MAX_DIRECTORY_RATE),
        settings.get(MAX_IMPORT_SCANS),
        settings.get(MAX_IMPORT_ENTRIES),
        Math.max(
            ObjectStore.MIN_PART_BYTES,
            Math.min(ObjectStore.MAX_REQUEST_BYTES, settings.get(MAX_SINGLE_COPY_SIZE))),
        settings.get(ASSUME_NO_KMS_CONTEXT),
        new TreeMap<>(settings.getTexts(List.of(S3Config.BUCKET, S3Config.ENDPOINT))).toString(),
        secretFingerprint);
  }

  /** Returns the bound on store reads in flight, and on writes while the store is overloaded. */
  public int getInitialStoreRequests() {
    return Math.max(Math.min(maxStoreRequests, MIN_INITIAL_STORE_REQUESTS), maxStoreRequests / 4);
  }

  /** Returns the time from a claim to its deadline, for a first attempt on a small object. */
  public Duration getRequestWindow() {
    return Comparators.max(MIN_REQUEST_WINDOW, lagBound.dividedBy(6));
  }

  /** Returns the time from a deadline until the store shows every effect of the claim. */
  public Duration getVisibilityDelay() {
    return longestRequest.plus(lagBound).plus(clockMargin);
  }

  /** A script that deletes a file and writes it again directly must not lose it to the delete. */
  public Duration getNaturalDeleteDelay() {
    return Comparators.max(deleteGrace, getConcurrentWriteDelay());
  }

  /** Returns the usual time from the release of a natural key to the end of its delete claim. */
  public Duration getDeleteDuration() {
    return getNaturalDeleteDelay()
        .plus(getRequestWindow())
        .plus(getVisibilityDelay())
        .plus(getScanInterval().multipliedBy(2));
  }

  public long getLagSeconds() {
    return LongMath.divide(lagBound.toMillis(), 1000, RoundingMode.CEILING);
  }

  /**
   * Returns the usual time from a call until the store shows the direct writes that were concurrent
   * with it.
   */
  public Duration getConcurrentWriteDelay() {
    return Duration.ofSeconds(getLagSeconds() + 2).plus(clockMargin.multipliedBy(2));
  }

  /** Returns the latest date of an object that a request with the deadline {@code second} wrote. */
  public long getLatestWriteSecond(long second) {
    return second + longestRequest.plus(clockMargin).toSeconds() + 1;
  }

  /** Returns the interval between sweeps of the retained tombstones. */
  public Duration getSweepInterval() {
    return Comparators.max(getScanInterval(), tombstoneRetention.dividedBy(8));
  }

  /** Returns the interval between scans of the tables that have a row per file. */
  public Duration getScanInterval() {
    return Comparators.max(MIN_SCAN_INTERVAL, lagBound.dividedBy(8));
  }
}
