package io.listguard.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.testing.KnownIssue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RequestRecorderTest {
  private static final int DELETE_COUNT = 10_000;

  @Test
  void aReplyFollowsItsAuditLines(@TempDir Path directory) throws IOException {
    var request = Request.newBuilder();
    for (int i = 0; i < DELETE_COUNT; i++) {
      request.getMutationBuilder().getBatchBuilder().addDeletes(Delete.getDefaultInstance());
    }
    var refusal =
        Response.newBuilder()
            .setFailure(Failure.newBuilder().setCode(ErrorCode.PERMISSION_DENIED))
            .build();

    try (var auditLog = new AuditLog(directory, 1 << 30)) {
      new RequestRecorder(
              new SimpleMeterRegistry(),
              auditLog,
              new HotDirectories(new SimulatedScheduler(1)),
              (principal, unused) -> completedFuture(RpcMessage.of(refusal)))
          .handle(Principal.getDefaultInstance(), RpcMessage.of(request.build()))
          .join();

      assertThat(Files.readString(directory.resolve("audit-0.jsonl")).lines().count())
          .isEqualTo(DELETE_COUNT);
    }
  }

  @Test
  @KnownIssue(id = "tools-d 4", failure = "reply without an audit line")
  void deleteIsNotAcknowledgedWithoutItsAuditLine(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("audit-0.jsonl"), Path.of("/dev/full"));
    var request = Request.newBuilder();
    request.getMutationBuilder().setDelete(Delete.getDefaultInstance());

    try (var auditLog = new AuditLog(directory, 1 << 30)) {
      boolean acknowledged =
          new RequestRecorder(
                  new SimpleMeterRegistry(),
                  auditLog,
                  new HotDirectories(new SimulatedScheduler(1)),
                  (principal, unused) ->
                      completedFuture(RpcMessage.of(Response.getDefaultInstance())))
              .handle(Principal.getDefaultInstance(), RpcMessage.of(request.build()))
              .handle((reply, failure) -> failure == null && !reply.message().hasFailure())
              .join();

      assertThat(acknowledged).as("reply without an audit line").isFalse();
    }
  }
}
