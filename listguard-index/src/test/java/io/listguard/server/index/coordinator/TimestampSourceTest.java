package io.listguard.server.index.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.common.TransactionConfig;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.SequencerRequest;
import io.listguard.server.index.proto.TimestampGrant;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.replication.proto.TermReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The test answers each request to the sequencer itself. */
class TimestampSourceTest implements PeerTransport {
  private record Call(int nodeId, SequencerRequest request, CompletableFuture<PeerResponse> reply) {
    void grantTimestamp(long timestamp) {
      var grant = TimestampGrant.newBuilder().setTimestamp(timestamp);
      reply.complete(PeerResponse.newBuilder().setGrant(grant).build());
    }
  }

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final SequencerClient sequencer =
      new SequencerClient(
          world,
          new TransactionConfig(
              9,
              () -> List.of(0, 1, 2),
              1,
              3,
              Duration.ofMinutes(1),
              100,
              3,
              new SlotStoreConfig(2, Duration.ZERO, 0)),
          this);
  private final TimestampSource timestamps = new TimestampSource(world, sequencer);
  private final List<Call> calls = new ArrayList<>();
  private OptionalInt relayId = OptionalInt.empty();
  private Optional<TermReport> ownTerm = Optional.empty();

  @Override
  public CompletableFuture<PeerResponse> call(int nodeId, PeerRequest request, Duration timeout) {
    var call = new Call(nodeId, request.getSequencer(), new CompletableFuture<>());
    calls.add(call);
    return call.reply();
  }

  @Override
  public OptionalInt findSequencerRelay() {
    return relayId;
  }

  @Override
  public Optional<TermReport> reportSequencerTerm() {
    return ownTerm;
  }

  private CompletableFuture<Long> startCaller(Long... shardKeys) {
    CompletableFuture<Long> timestamp = timestamps.takeWriteTimestamp(List.of(shardKeys));
    world.runFor(Duration.ofMillis(5));
    return timestamp;
  }

  @Test
  void roundBesideManyWaitingCallersStartsSoon() {
    List<CompletableFuture<Long>> earlier =
        Stream.generate(timestamps::takeTimestamp).limit(16).toList();
    world.runFor(Duration.ofMillis(4));
    assertThat(calls).hasSize(1);

    CompletableFuture<Long> later = timestamps.takeTimestamp();
    world.runFor(Duration.ofNanos(200_000));
    assertThat(calls).hasSize(2);

    calls.get(0).grantTimestamp(7);
    calls.get(1).grantTimestamp(8);
    world.runFor(Duration.ofMillis(1));
    assertThat(earlier).allSatisfy(result -> assertThat(result).isCompletedWithValue(7L));
    assertThat(later).isCompletedWithValue(8L);
  }

  @Test
  void fifthRoundWaitsForAnEarlierOneAndIsShared() {
    List<CompletableFuture<Long>> callers = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      callers.add(startCaller());
    }
    assertThat(calls).hasSize(4);

    calls.get(0).grantTimestamp(10);
    world.runFor(Duration.ofMillis(5));
    assertThat(callers.get(4)).isNotDone();
    calls.get(4).grantTimestamp(20);

    assertThat(world.await(callers.get(4))).isEqualTo(20);
    assertThat(world.await(callers.get(5))).isEqualTo(20);
  }

  @Test
  void overtakenWriterKeepsTheTimestampThatAnnouncedIt() {
    CompletableFuture<Long> writer = startCaller(7L);
    CompletableFuture<Long> reader = startCaller();
    assertThat(calls.get(0).request().getWrittenShardKeysList()).containsExactly(7L);

    calls.get(1).grantTimestamp(20);
    assertThat(world.await(reader)).isEqualTo(20);
    calls.get(0).grantTimestamp(10);

    assertThat(world.await(writer)).isEqualTo(10);
    assertThat(timestamps.getLatestTimestamp()).isEqualTo(20);
  }

  @Test
  void failedRelayIsBypassedWithTheSameAnnouncement() {
    relayId = OptionalInt.of(2);
    CompletableFuture<Long> writer = startCaller(7L);
    assertThat(calls.get(0).nodeId()).isEqualTo(2);
    assertThat(calls.get(0).request().getRelay()).isTrue();

    calls.get(0).reply().completeExceptionally(new RequestException(ErrorCode.UNAVAILABLE, "down"));
    world.runFor(Duration.ofMillis(50));

    assertThat(calls.get(1).nodeId()).isZero();
    assertThat(calls.get(1).request().getRelay()).isFalse();
    assertThat(calls.get(1).request().getWrittenShardKeysList()).containsExactly(7L);
    calls.get(1).grantTimestamp(10);
    assertThat(world.await(writer)).isEqualTo(10);
  }

  @Test
  void relayAddsItsOwnTerm() {
    var term = TermReport.newBuilder().setNodeId(9).setTerm(4).build();
    ownTerm = Optional.of(term);
    var request = SequencerRequest.newBuilder().setTimestampAfter(5).addWrittenShardKeys(7);

    CompletableFuture<PeerResponse> reply =
        sequencer.relayRequest(request.clone().setRelay(true).build());
    calls.get(0).grantTimestamp(10);

    assertThat(calls.get(0).request()).isEqualTo(request.setSenderTerm(term).build());
    assertThat(world.await(reply).getGrant().getTimestamp()).isEqualTo(10);
  }
}
