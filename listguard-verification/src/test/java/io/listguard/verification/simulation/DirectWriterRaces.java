package io.listguard.verification.simulation;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.simulation.MessageGates.Gate;
import io.listguard.verification.simulation.MessageGates.Message;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Schedules of direct writes that the random load rarely reaches. They assert no result. */
record DirectWriterRaces(
    Deployment deployment, DirectWriterWorkload workload, BucketHistory history, Duration lag) {
  private static final int SEEDS_PER_RACE = 5;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PAST_WINDOW = VersionModel.CONCURRENCY_WINDOW.plusMillis(100);

  /** Lets a copy and the delete of its source end before the random load changes their keys. */
  private static final Duration COPY_TIME = Duration.ofSeconds(80);

  /** Longer than any direct write is exposed to a request. */
  private static final Duration PAST_EXPOSURE = Duration.ofSeconds(50);

  /** Runs a race in one of {@link #SEEDS_PER_RACE} seeds. They take the races in turn. */
  void runRace(long seed) {
    List<Runnable> races =
        List.of(
            this::overwriteBeforeRename,
            this::overwriteAfterRename,
            this::delayListingReply,
            this::delayDeleteBody,
            this::delayClockReading);
    long index = SeedKind.getIndexInKind(seed);
    if (index % SEEDS_PER_RACE == 0) {
      races.get(Math.floorMod(index / SEEDS_PER_RACE, races.size())).run();
    }
  }

  private void overwriteBeforeRename() {
    writeSettledFile("f");
    workload.writeNewContent("f");
    runCall(new Request(Kind.RENAME, false, "f", "g", true, null));
    getWorld().runFor(COPY_TIME);
  }

  private void overwriteAfterRename() {
    writeSettledFile("f");
    runCall(new Request(Kind.RENAME, false, "f", "g", true, null));
    getWorld().runFor(PAST_WINDOW);
    workload.writeNewContent("f");
    getWorld().runFor(COPY_TIME);
  }

  /** A key is written after the LIST that found it free for a copy, whose reply is late. */
  private void delayListingReply() {
    runCall(new Request(Kind.PUT, false, "g", "", true, null));
    Gate reply = deployment.gates.delayNext(Message.ofListing("g").toReply());
    waitUntil(reply::hasMessages);
    workload.writeNewContent("g");
    getWorld().runFor(PAST_EXPOSURE);
    reply.releaseMessages();
    getWorld().runFor(lag);
  }

  /** A key is written again after its delete, whose first request arrives late if it has a body. */
  private void delayDeleteBody() {
    writeSettledFile("f");
    setSlowBodyRate("1");
    runCall(new Request(Kind.DELETE, false, "f", "", false, null));
    rewriteAfterDelete("f");

    // The files of a deleted directory have the delete grace, so their DELETE follows the reply.
    writeSettledFile("a/f");
    runCall(new Request(Kind.DELETE, false, "a", "", true, null));
    setSlowBodyRate("1");
    rewriteAfterDelete("a/f");
  }

  private void rewriteAfterDelete(String key) {
    getWorld().runFor(lag.multipliedBy(2).plus(PAST_WINDOW.multipliedBy(2)));
    setSlowBodyRate("0");
    waitUntil(() -> !history.getOccupants().containsKey(key));
    workload.writeNewContent(key);
    getWorld().runFor(Parameters.MAX_SLOW_BODY_DELAY);
  }

  /** A directory is deleted by a restarted node whose readings of the store's clock were slow. */
  private void delayClockReading() {
    writeSettledFile("a/f");
    var reading = new Message("readClock", "", false);
    Gate firstReadings = deployment.gates.delayAll(reading::equals);
    SimulatedCluster.NODE_IDS.forEach(deployment.cluster::restartNode);
    getWorld().runFor(PAST_WINDOW);
    firstReadings.stopMatching();
    Gate laterReadings = deployment.gates.delayAll(reading::equals);
    getWorld().runFor(PAST_WINDOW.multipliedBy(3));
    firstReadings.releaseMessages();
    workload.startRequests(List.of(new Request(Kind.DELETE, false, "a", "", true, null)));
    getWorld().runFor(PAST_WINDOW.multipliedBy(2));
    workload.writeNewContent("a/g");
    laterReadings.releaseMessages();
    waitUntil(workload::isIdle);
  }

  private void setSlowBodyRate(String rate) {
    deployment.bucket.getControl().configure(Map.of(SimulatorSettings.SLOW_BODY_RATE.key(), rate));
  }

  private void writeSettledFile(String key) {
    workload.writeNewContent(key);
    getWorld().runFor(lag.plusMillis(1));
  }

  private void runCall(Request request) {
    workload.startRequests(List.of(request));
    waitUntil(workload::isIdle);
  }

  private void waitUntil(BooleanSupplier condition) {
    getWorld().runUntil(condition, WAIT_TIMEOUT);
  }

  private SimulatedScheduler getWorld() {
    return deployment.world;
  }
}
