package io.listguard.server.rpc;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.ConflictException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the incarnation of a request, turns every failure into a {@link Failure} response, and
 * stamps the response. Its futures never fail.
 *
 * <p>Invariant: an unexpected failure of a mutation is reported as {@code OUTCOME_UNKNOWN}.
 */
public record EnvelopeHandler(long incarnation, LongSupplier latestTimestamp, RequestHandler next)
    implements RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(EnvelopeHandler.class);

  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    return Futures.call(
            () -> {
              checkIncarnation(request.message().getIncarnation());
              return next.handle(principal, request);
            })
        .handle(
            (reply, failure) -> {
              Response.Builder response =
                  failure == null
                      ? reply.message().toBuilder()
                      : Response.newBuilder()
                          .setFailure(toFailure(request.message(), Futures.unwrap(failure)));
              response.setIncarnation(incarnation).setTimestamp(latestTimestamp.getAsLong());
              return new RpcMessage<>(
                  response.build(), failure == null ? reply.attachments() : List.of());
            });
  }

  private void checkIncarnation(long requested) {
    if (requested != 0 && requested != incarnation) {
      throw new RequestException(
          ErrorCode.WRONG_INCARNATION,
          "The request is for incarnation " + requested + ", but the cluster has " + incarnation);
    }
  }

  private static Failure toFailure(Request request, Throwable failure) {
    if (failure instanceof RequestException expected) {
      boolean isRead = request.hasLookup() || request.hasResolve() || request.hasList();
      return isRead && expected.getCode() == ErrorCode.OUTCOME_UNKNOWN
          ? createFailure(ErrorCode.UNAVAILABLE, expected.getFailure().getMessage())
          : expected.getFailure();
    }
    if (failure instanceof ConflictException && !request.hasMutation()) {
      return createFailure(ErrorCode.OVERLOADED, "Contention: " + failure.getMessage());
    }
    LOG.error("A {} request failed", request.getBodyCase(), failure);
    return createFailure(
        request.hasMutation() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.INTERNAL,
        "Internal error: " + failure);
  }

  private static Failure createFailure(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }
}
