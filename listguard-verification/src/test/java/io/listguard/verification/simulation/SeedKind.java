package io.listguard.verification.simulation;

/** What a seed runs. Consecutive seeds take the kinds in turn. */
enum SeedKind {
  RANDOM,
  RACE,
  DIRECT_WRITERS;

  static SeedKind selectKind(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  static long getIndexInKind(long seed) {
    return seed / values().length;
  }
}
