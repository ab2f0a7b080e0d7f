package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.common.MemoryBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BoundedRequestParserTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);

  private BoundedRequestParser createParser(long heapBytes) {
    return new BoundedRequestParser(
        scheduler,
        new MemoryBudget(scheduler, heapBytes, /* coreCount= */ 8),
        request -> request.getMutation().getBatch().getDeletesCount() * (1L << 20));
  }

  private static Request createBatch(int renameCount) {
    var target =
        Target.newBuilder()
            .setPath("/path")
            .setParent(DirectoryHandle.newBuilder().setDirectoryId(1));
    var request = Request.newBuilder();
    request
        .getMutationBuilder()
        .getBatchBuilder()
        .addAllRenames(
            Collections.nCopies(
                renameCount, Rename.newBuilder().setSource(target).setDestination(target).build()));
    return request.build();
  }

  @Test
  void theLargestBatchIsAcceptedWithAHeapOfOneGibibyte() throws IOException {
    Request parsed = createParser(1 << 30).parseFrom(createBatch(250_000).toByteArray());
    assertThat(parsed.getMutation().getBatch().getRenamesCount()).isEqualTo(250_000);
  }

  @Test
  void surchargeIsChargedBeforeTheRequestRuns() throws IOException {
    var parser = createParser(4 << 20);
    Request.Builder request = createBatch(10).toBuilder().setQueueTimeoutMillis(40_000);
    request.getMutationBuilder().getBatchBuilder().addDeletesBuilder();
    byte[] bytes = request.build().toByteArray();
    var firstReply = new CompletableFuture<Void>();
    assertThat(parser.parseAndRun(bytes, unused -> firstReply)).isNotDone();
    var waiting = parser.parseAndRun(bytes, CompletableFuture::completedFuture);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(waiting).isNotDone();

    firstReply.complete(null);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(waiting).isCompleted();
  }

  @Test
  void concurrentRequestsShareOneLimit() throws IOException {
    var parser = createParser(4 << 20);
    byte[] batch = createBatch(700).toBuilder().setQueueTimeoutMillis(40_000).build().toByteArray();
    var firstReply = new CompletableFuture<Void>();
    assertThat(parser.parseAndRun(batch, request -> firstReply)).isNotDone();

    var refused = parser.parseAndRun(batch, CompletableFuture::completedFuture);
    scheduler.runFor(Duration.ofSeconds(11));
    assertThatThrownBy(() -> refused.getNow(null))
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));

    var waiting = parser.parseAndRun(batch, CompletableFuture::completedFuture);
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(waiting).isNotDone();
    assertThat(
            parser.parseAndRun(createBatch(10).toByteArray(), CompletableFuture::completedFuture))
        .isCompleted();

    firstReply.completeExceptionally(new IllegalStateException());
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(waiting)
        .isCompletedWithValueMatching(request -> request.getQueueTimeoutMillis() <= 35_000);
  }

  @Property(seed = "1")
  void aCorruptedRequestIsDecodedWithinTheLimitOrRefused(@ForAll Random random) {
    byte[] bytes = createBatch(random.nextInt(40)).toByteArray();
    for (int i = random.nextInt(3); i > 0; i--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    try {
      Request parsed = createParser(4000).parseFrom(bytes);
      assertThat(parsed.getMutation().getBatch().getRenamesCount()).isLessThan(20);
    } catch (RequestException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    } catch (InvalidProtocolBufferException e) {
      assertThatThrownBy(() -> Request.parseFrom(bytes))
          .isInstanceOf(InvalidProtocolBufferException.class);
    }
  }
}
