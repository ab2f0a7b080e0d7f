package io.listguard.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.listguard.common.SystemScheduler;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

    try (var scheduler = new SystemScheduler("test", 2);
        var auditLog = new AuditLog(scheduler, directory, 1 << 30)) {
      new RequestRecorder(
              new SimpleMeterRegistry(),
              auditLog,
              (principal, unused) -> completedFuture(RpcMessage.of(refusal)))
          .handle(Principal.getDefaultInstance(), RpcMessage.of(request.build()))
          .join();

      assertThat(Files.readString(directory.resolve("audit-0.jsonl")).lines().count())
          .isEqualTo(DELETE_COUNT);
    }
  }

  @Test
  void eachOfManyConcurrentDeletesIsAnsweredAfterItsLine(@TempDir Path directory)
      throws IOException {
    try (var scheduler = new SystemScheduler("test", 4);
        var auditLog = new AuditLog(scheduler, directory, 1 << 30)) {
      List<CompletableFuture<Boolean>> hadLines =
          IntStream.range(0, 500)
              .parallel()
              .mapToObj(
                  index -> {
                    String path = "/file-" + index + "-";
                    var request = Request.newBuilder();
                    request
                        .getMutationBuilder()
                        .getDeleteBuilder()
                        .getTargetBuilder()
                        .setPath(path);
                    return auditLog
                        .recordRequest(
                            Principal.getDefaultInstance(),
                            request.build(),
                            Response.getDefaultInstance())
                        .thenApply(
                            unused ->
                                contentOf(directory.resolve("audit-0.jsonl").toFile())
                                    .contains(path));
                  })
              .toList();

      assertThat(hadLines).map(CompletableFuture::join).containsOnly(true);
      assertThat(Files.readAllLines(directory.resolve("audit-0.jsonl"))).hasSize(500);
    }
  }

  @Test
  @KnownIssue(id = "full-audit-device", failure = "reply without an audit line")
  void deleteIsNotAcknowledgedWithoutItsAuditLine(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("audit-0.jsonl"), Path.of("/dev/full"));
    var request = Request.newBuilder();
    request.getMutationBuilder().setDelete(Delete.getDefaultInstance());

    try (var scheduler = new SystemScheduler("test", 2);
        var auditLog = new AuditLog(scheduler, directory, 1 << 30)) {
      boolean acknowledged =
          new RequestRecorder(
                  new SimpleMeterRegistry(),
                  auditLog,
                  (principal, unused) ->
                      completedFuture(RpcMessage.of(Response.getDefaultInstance())))
              .handle(Principal.getDefaultInstance(), RpcMessage.of(request.build()))
              .handle((reply, failure) -> failure == null && !reply.message().hasFailure())
              .join();

      assertThat(acknowledged).as("reply without an audit line").isFalse();
    }
  }
}
