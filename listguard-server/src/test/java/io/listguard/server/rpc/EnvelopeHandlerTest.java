package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.LookupRequest;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EnvelopeHandlerTest {
  private static final long INCARNATION = 7;

  private final Request.Builder lookup =
      Request.newBuilder().setLookup(LookupRequest.getDefaultInstance());
  private final Request.Builder mutation =
      Request.newBuilder().setMutation(MutationRequest.getDefaultInstance());

  private static ErrorCode getReportedCode(Request.Builder request, Throwable failure) {
    var handler =
        new EnvelopeHandler(
            INCARNATION, () -> 1, (principal, message) -> CompletableFuture.failedFuture(failure));
    Response response =
        handler.handle(TokenSigner.INITIAL_ADMIN, RpcMessage.of(request.build())).join().message();
    assertThat(response.getIncarnation()).isEqualTo(INCARNATION);
    return response.getFailure().getCode();
  }

  @Test
  void onlyAMutationHasAnUnknownOutcome() {
    var unexpected = new IllegalStateException("Expected by the test");
    var unanswered = RpcException.unanswered("No reply from a peer");

    assertThat(getReportedCode(mutation, unexpected)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getReportedCode(mutation, unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getReportedCode(lookup, unexpected)).isEqualTo(ErrorCode.INTERNAL);
    assertThat(getReportedCode(lookup, unanswered)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aRequestOfAnotherIncarnationReachesNoService() {
    assertThat(getReportedCode(mutation.setIncarnation(INCARNATION + 1), new AssertionError()))
        .isEqualTo(ErrorCode.WRONG_INCARNATION);
  }
}
