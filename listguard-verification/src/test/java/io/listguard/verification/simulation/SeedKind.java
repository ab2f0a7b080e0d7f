package io.listguard.verification.simulation;

/** What a seed runs. Consecutive seeds take the kinds in turn. */
enum SeedKind {
  RANDOM,
  RACE,
  DIRECT_WRITERS;

  /**
   * From this seed on, every run without a race adopts and releases directories. No lower seed with
   * direct writers does, because an adoption turns off the checks of merged directories under it.
   */
  static final long FIRST_MODE_SEED = 3_000_000_000L;

  /** From this seed on, every run is a {@link HistorySimulation}. */
  static final long FIRST_HISTORY_SEED = 6_000_000_000L;

  static SeedKind selectKind(long seed) {
    return seed >= FIRST_HISTORY_SEED ? RANDOM : values()[Math.floorMod(seed, values().length)];
  }

  static long getIndexInKind(long seed) {
    return seed / values().length;
  }
}
