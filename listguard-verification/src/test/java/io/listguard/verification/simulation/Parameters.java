package io.listguard.verification.simulation;

import io.listguard.common.Settings;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.NodeSettings;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.simulator.ConditionMode;
import io.listguard.simulator.LagMode;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What one seed varies. Each kind of fault is off in many runs, so that it cannot mask another. */
record Parameters(
    Optional<Race> race,
    Profile profile,
    LagMode lagMode,
    Duration lag,
    Duration longestRequest,
    int splitThreshold,
    int copyDelayPercent,
    int clientCount,
    int roundCount,
    int maxCallsPerRound,
    int mutationPercent,
    int importPercent,
    int modeChangePercent,
    int interferencePercent,
    Duration maxRoundGap,
    int faultPercent,
    double messageLossRate,
    double messageDelayRate,
    double stallRate,
    double storeDelayRate,
    boolean storeErrors,
    int maxPageSize,
    ConditionMode conditions,
    double slowBodyRate,
    boolean shadowing,
    int blockSlotCount,
    Duration writeBackDelay) {
  /** Outlasts a claim, its tombstone and the copy of the next file at the same key. */
  static final Duration MAX_SLOW_BODY_DELAY = Duration.ofSeconds(150);

  enum Profile {
    /** The store keeps its bounds, and directories start merged. */
    MERGED,
    /** After an import, a direct writer writes objects, which must stay hidden and intact. */
    FOREIGN_OBJECTS,
    /**
     * After an import, the store lags for up to five times its bound. G3 and G8 are not checked.
     */
    LAG_PAST_BOUND,
    /** Direct writers and gateways run beside the clients. */
    DIRECT_WRITERS
  }

  static Parameters drawParameters(RandomGenerator random, long seed) {
    Optional<Race> race = Race.selectRace(seed);
    Profile profile =
        switch (SeedKind.selectKind(seed)) {
          case RACE -> Profile.MERGED;
          case DIRECT_WRITERS -> Profile.DIRECT_WRITERS;
          case RANDOM ->
              random.nextInt(4) > 0
                  ? Profile.MERGED
                  : drawOne(random, Profile.FOREIGN_OBJECTS, Profile.LAG_PAST_BOUND);
        };
    boolean direct = profile == Profile.DIRECT_WRITERS;
    boolean changesModes =
        race.isEmpty()
            && (seed >= SeedKind.FIRST_MODE_SEED
                || (!direct && SeedKind.getIndexInKind(seed) % 3 == 0));
    return new Parameters(
        race,
        profile,
        drawOne(random, LagMode.RANDOM, LagMode.WORST_CASE),
        /* lag= */ Duration.ofSeconds(drawOne(random, 4, 8, 12)),
        /* longestRequest= */ Duration.ofSeconds(
            race.equals(Optional.of(Race.LATE_DELETE)) ? 8 : drawOne(random, 1, 1, 8)),
        /* splitThreshold= */ race.isPresent()
            ? race.get().getSplitThreshold()
            : drawOne(random, 1, 2, 100),
        /* copyDelayPercent= */ drawOne(random, 0, 100),
        /* clientCount= */ random.nextInt(2, 6),
        /* roundCount= */ race.isPresent()
            ? drawOne(random, 0, 0, 1, 4)
            : direct ? random.nextInt(1, 10) : random.nextInt(6, 20),
        /* maxCallsPerRound= */ drawOne(random, 3, 30, 120),
        /* mutationPercent= */ drawOne(random, 15, 40, 70),
        /* importPercent= */ profile == Profile.MERGED || direct ? drawOne(random, 0, 0, 4) : 0,
        /* modeChangePercent= */ changesModes ? (direct ? 60 : 3) : 0,
        /* interferencePercent= */ drawOne(random, 0, 3, 15),
        /* maxRoundGap= */ Duration.ofSeconds(drawOne(random, 2, 10, 30)),
        /* faultPercent= */ drawOne(random, 0, 30, 60),
        /* messageLossRate= */ drawOne(random, 0.0, 0.0, 0.003),
        /* messageDelayRate= */ drawOne(random, 0.0, 0.003, 0.03),
        /* stallRate= */ drawOne(random, 0.0, 0.0002, 0.002),
        /* storeDelayRate= */ drawOne(random, 0.0, 0.03, 0.2),
        /* storeErrors= */ random.nextBoolean(),
        /* maxPageSize= */ race.isPresent() || random.nextInt(4) > 0
            ? ObjectStore.MAX_KEYS_PER_REQUEST
            : drawOne(random, 1, 2),
        drawOne(
            random,
            ConditionMode.HONOR,
            ConditionMode.HONOR,
            ConditionMode.IGNORE,
            ConditionMode.REFUSE),
        /* slowBodyRate= */ random.nextInt(6) == 0 ? drawOne(random, 0.05, 0.3) : 0,
        /* shadowing= */ direct && random.nextInt(8) == 0,
        /* blockSlotCount= */ drawOne(random, 2, 3, 4, SlotStoreConfig.DEFAULT_BLOCK_SLOT_COUNT),
        // The longest delay outlasts the history's retention.
        /* writeBackDelay= */ Duration.ofSeconds(drawOne(random, 0, 10, 150)));
  }

  Map<String, String> toStoreSettings() {
    return Map.of(
        SimulatorSettings.LAG_MODE.key(),
        ValueType.formatConstant(lagMode),
        SimulatorSettings.CONDITIONS.key(),
        ValueType.formatConstant(conditions),
        SimulatorSettings.SLOW_BODY_DELAY.key(),
        Units.formatDuration(MAX_SLOW_BODY_DELAY));
  }

  /** Returns whether a fault can make the reconciler repeat a request. */
  boolean mayFailRequests() {
    return storeErrors || storeDelayRate > 0 || stallRate > 0 || faultPercent > 0;
  }

  Parameters withoutFaults() {
    return new Parameters(
        race,
        profile,
        lagMode,
        lag,
        longestRequest,
        splitThreshold,
        copyDelayPercent,
        clientCount,
        roundCount,
        maxCallsPerRound,
        mutationPercent,
        importPercent,
        modeChangePercent,
        interferencePercent,
        maxRoundGap,
        /* faultPercent= */ 0,
        /* messageLossRate= */ 0,
        /* messageDelayRate= */ 0,
        /* stallRate= */ 0,
        /* storeDelayRate= */ 0,
        /* storeErrors= */ false,
        maxPageSize,
        conditions,
        /* slowBodyRate= */ 0,
        shadowing,
        blockSlotCount,
        writeBackDelay);
  }

  boolean hasConditionalRequests() {
    return conditions == ConditionMode.HONOR;
  }

  Settings toNodeSettings() {
    return Settings.of(
            "simulation",
            Map.of(
                "reconciler.copy-delay-percent",
                String.valueOf(copyDelayPercent),
                "reconciler.max-single-copy-size",
                "5MiB"))
        .with(NodeSettings.SPLIT_THRESHOLD, String.valueOf(splitThreshold))
        .with(NodeSettings.BLOCK_SLOT_COUNT, String.valueOf(blockSlotCount))
        .with(NodeSettings.WRITE_BACK_DELAY, Units.formatDuration(writeBackDelay));
  }

  @SafeVarargs
  static <T> T drawOne(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Returns a duration below a random one of {@code limitsMillis}. */
  static Duration drawDuration(RandomGenerator random, Integer... limitsMillis) {
    return Duration.ofNanos(random.nextLong(drawOne(random, limitsMillis) * 1_000_000L));
  }
}
