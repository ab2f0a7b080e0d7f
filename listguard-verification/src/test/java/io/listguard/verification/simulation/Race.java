package io.listguard.verification.simulation;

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
  FAILED_RESOLUTION;

  /** Odd seeds take the races in turn. */
  static Optional<Race> selectRace(long seed) {
    return seed % 2 == 0
        ? Optional.empty()
        : Optional.of(values()[Math.floorMod(seed / 2, values().length)]);
  }

  /** The seeds of one race take its variants in turn. */
  static long selectVariant(long seed) {
    return seed / 2 / values().length;
  }

  void runScript(RaceDriver driver) {
    var index = new IndexRaces(driver);
    var store = new StoreRaces(driver);
    switch (this) {
      case LATE_CLIENT_REQUEST -> index.delayClientRequest();
      case LATE_RESOLUTION -> index.delayResolution();
      case COMMIT_DURING_SPLIT -> index.commitDuringSplit();
      case UNREGISTERED_LEADER -> index.writeToUnregisteredLeader();
      case LATE_UPLOAD_COMMIT -> index.delayUploadCommit();
      case REPEATED_UPLOAD_COMMIT -> index.repeatUploadCommit();
      case OBSERVATION_DURING_OVERWRITE -> store.observeDuringOverwrite();
      case OBSERVATION_BEFORE_PRUNE -> store.observeBeforePrune();
      case OBSERVATION_OF_REUSED_PREFIX -> store.observeReusedPrefix();
      case LATE_HOLD_SCAN -> store.delayHoldScan();
      case LATE_CLAIM -> store.delayClaim();
      case FOREIGN_OVERWRITE -> store.overwriteOwnedObject();
      case OBJECT_MISSING_DURING_IMPORT -> store.hideObjectDuringImport();
      case SWAPPED_PATHS -> store.swapPaths();
      case TWO_COPIES_OF_ONE_FILE -> store.copyFileTwice();
      case CROSSED_RENAMES -> index.commitCrossedRenames();
      case LATE_APPEND_REPLY -> index.delayAppendReply();
      case LATE_SWITCH -> store.delaySwitch();
      case LATE_DELETE -> store.applyDeleteLate();
      case FAILED_RESOLUTION -> index.readDuringFailedResolution();
    }
  }
}
