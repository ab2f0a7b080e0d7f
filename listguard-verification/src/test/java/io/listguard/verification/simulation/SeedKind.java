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

  /** The 10^9 seeds from this one on keep every removal for a while, unless they run a race. */
  static final long FIRST_RETENTION_SEED = 2_000_000_000L;

  static boolean usesRetention(long seed) {
    return seed >= FIRST_RETENTION_SEED && seed < FIRST_MODE_SEED && selectKind(seed) != RACE;
  }

  static SeedKind selectKind(long seed) {
    return seed >= FIRST_HISTORY_SEED ? RANDOM : values()[Math.floorMod(seed, values().length)];
  }

  static long getIndexInKind(long seed) {
    return seed / values().length;
  }
}
