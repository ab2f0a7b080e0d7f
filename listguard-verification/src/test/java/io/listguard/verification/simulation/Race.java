package io.listguard.verification.simulation;

import java.time.Duration;
import java.util.Optional;

/**
 * Schedules that random faults rarely reach. A race asserts no result: the run's usual checks
 * decide.
 */
enum Race {
  LATE_CLIENT_REQUEST,
  LATE_RESOLUTION,
  COMMIT_DURING_SPLIT,
  UNREGISTERED_LEADER,
  LATE_UPLOAD_COMMIT,
  REPEATED_UPLOAD_COMMIT,
  OBSERVATION_DURING_OVERWRITE,
  OBSERVATION_BEFORE_PRUNE,
  OBSERVATION_OF_REUSED_PREFIX,
  LATE_HOLD_SCAN,
  LATE_CLAIM,
  FOREIGN_OVERWRITE,
  OBJECT_MISSING_DURING_IMPORT,
  SWAPPED_PATHS,
  TWO_COPIES_OF_ONE_FILE,
  CROSSED_RENAMES,
  LATE_APPEND_REPLY,
  LATE_SWITCH,
  LATE_DELETE,
  FAILED_RESOLUTION,
  MISDELIVERED_READ,
  EXPIRED_COMMIT,
  EXPIRED_OBSERVATION,
  OBSERVATION_OF_PURGED_DIRECTORY,
  REPLACED_COPY_SOURCE,
  MULTIPART_COPY,
  SHADOWED_OBJECT,
  LATE_IMPORT_CHECK,
  DIRECT_WRITE_AFTER_LISTINGS,
  SECOND_CLUSTER,
  EXPIRED_OBSERVATION_OF_OVERWRITE,
  UNLOGGED_COMMITS,
  NEW_SEQUENCER,
  DEPOSED_SEQUENCER,
  LATE_UPLOAD,
  LATE_REGISTRATION,
  REAPPEARING_OBJECT;

  /** The seeds of the kind {@link SeedKind#RACE} take the races in turn. */
  static Optional<Race> selectRace(long seed) {
    return SeedKind.selectKind(seed) == SeedKind.RACE
        ? Optional.of(values()[Math.floorMod(SeedKind.getIndexInKind(seed), values().length)])
        : Optional.empty();
  }

  /** The seeds of one race take its variants in turn. */
  static long selectVariant(long seed) {
    return SeedKind.getIndexInKind(seed) / values().length;
  }

  /** The races of deferred prepares need many names in one partition. */
  int getSplitThreshold() {
    return this == UNLOGGED_COMMITS || this == LATE_REGISTRATION ? 100 : RaceDriver.SPLIT_THRESHOLD;
  }

  void runScript(RaceDriver driver) {
    var index = new IndexRaces(driver);
    var store = new StoreRaces(driver);
    var producer = new ProducerRaces(driver);
    switch (this) {
      case LATE_CLIENT_REQUEST -> index.delayClientRequest();
      case LATE_RESOLUTION -> index.delayResolution();
      case COMMIT_DURING_SPLIT -> index.commitDuringSplit();
      case UNREGISTERED_LEADER -> index.writeToUnregisteredLeader();
      case LATE_UPLOAD_COMMIT -> index.delayUploadCommit();
      case REPEATED_UPLOAD_COMMIT -> index.repeatUploadCommit();
      case OBSERVATION_DURING_OVERWRITE -> store.observeDuringOverwrite(Duration.ZERO);
      case OBSERVATION_BEFORE_PRUNE -> store.observeBeforePrune(Duration.ZERO);
      case OBSERVATION_OF_REUSED_PREFIX -> store.observeReusedPrefix();
      case LATE_HOLD_SCAN -> store.delayHoldScan();
      case LATE_CLAIM -> store.delayClaim();
      case FOREIGN_OVERWRITE -> producer.overwriteOwnedObject();
      case OBJECT_MISSING_DURING_IMPORT -> producer.hideObjectDuringImport();
      case SWAPPED_PATHS -> store.swapPaths();
      case TWO_COPIES_OF_ONE_FILE -> store.copyFileTwice();
      case CROSSED_RENAMES -> index.commitCrossedRenames();
      case LATE_APPEND_REPLY -> index.delayAppendReply();
      case LATE_SWITCH -> store.delaySwitch();
      case LATE_DELETE -> store.applyDeleteLate();
      case FAILED_RESOLUTION -> index.readDuringFailedResolution();
      case MISDELIVERED_READ -> index.misdeliverRead();
      case EXPIRED_COMMIT -> index.delayCommit();
      case EXPIRED_OBSERVATION -> store.observeBeforePrune(RaceDriver.EXPIRY_TIME);
      case OBSERVATION_OF_PURGED_DIRECTORY -> store.observePurgedDirectory();
      case REPLACED_COPY_SOURCE -> producer.replaceCopySource();
      case MULTIPART_COPY -> store.copyInParts();
      case SHADOWED_OBJECT -> producer.writeShadowedObject();
      case LATE_IMPORT_CHECK -> producer.delayImportCheck();
      case DIRECT_WRITE_AFTER_LISTINGS -> producer.writeAfterListings();
      case SECOND_CLUSTER -> producer.startSecondCluster();
      // The record of the file's later switch to its copy must expire too.
      case EXPIRED_OBSERVATION_OF_OVERWRITE ->
          store.observeDuringOverwrite(RaceDriver.EXPIRY_TIME.plusMinutes(1));
      case UNLOGGED_COMMITS -> index.crashWithUnloggedCommits();
      case NEW_SEQUENCER -> index.readFromNewSequencer();
      case DEPOSED_SEQUENCER -> index.askDeposedSequencer();
      case LATE_UPLOAD -> index.delayUpload();
      case LATE_REGISTRATION -> index.delayRegistration();
      case REAPPEARING_OBJECT -> producer.showDeletedObjectAgain();
    }
  }
}
