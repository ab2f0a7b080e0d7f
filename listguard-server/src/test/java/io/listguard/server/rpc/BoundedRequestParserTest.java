package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Target;
import java.io.IOException;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BoundedRequestParserTest {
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
    Request parsed =
        new BoundedRequestParser(1 << 30).parseFrom(createBatch(250_000).toByteArray());
    assertThat(parsed.getMutation().getBatch().getRenamesCount()).isEqualTo(250_000);
  }

  @Test
  void concurrentRequestsShareOneLimit() throws IOException {
    var parser = new BoundedRequestParser(1 << 20);
    byte[] batch = createBatch(700).toByteArray();
    var firstReply = new CompletableFuture<Void>();
    assertThat(parser.parseAndRun(batch, request -> firstReply)).isNotDone();

    assertThatThrownBy(() -> parser.parseAndRun(batch, CompletableFuture::completedFuture).join())
        .isInstanceOfSatisfying(
            RequestException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(
            parser.parseAndRun(createBatch(10).toByteArray(), CompletableFuture::completedFuture))
        .isCompleted();

    firstReply.completeExceptionally(new IllegalStateException());
    assertThat(parser.parseAndRun(batch, CompletableFuture::completedFuture)).isCompleted();
  }

  @Property(seed = "1")
  void aCorruptedRequestIsDecodedWithinTheLimitOrRefused(@ForAll Random random) {
    byte[] bytes = createBatch(random.nextInt(40)).toByteArray();
    for (int i = random.nextInt(3); i > 0; i--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    try {
      Request parsed = new BoundedRequestParser(4000).parseFrom(bytes);
      assertThat(parsed.getMutation().getBatch().getRenamesCount()).isLessThan(20);
    } catch (RequestException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    } catch (InvalidProtocolBufferException e) {
      assertThatThrownBy(() -> Request.parseFrom(bytes))
          .isInstanceOf(InvalidProtocolBufferException.class);
    }
  }
}
