package io.listguard.server.reconciler;

import static io.listguard.server.testing.NamespaceFixture.CONFLICT_TIMEOUT;
import static io.listguard.server.testing.NamespaceFixture.PRINCIPAL;

import io.listguard.common.Futures;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Target;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Creates of empty files that do not wait for each other, with one timestamp in all request ids.
 */
final class ConcurrentCreates {
  private ConcurrentCreates() {}

  /** Starts one create per {@code interval}, and returns when all have succeeded. */
  static void createFiles(
      ReconcilerFixture fixture, String pathPrefix, int fileCount, Duration interval) {
    long timestamp = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());
    Target first = fixture.resolveTarget(pathPrefix);
    fixture.world.await(
        Futures.runAll(
            IntStream.range(0, fileCount).boxed().toList(),
            number -> {
              var request = MutationRequest.newBuilder();
              request.getRequestIdBuilder().setTimestamp(timestamp).setRandomLow(number);
              request
                  .getCreateFileBuilder()
                  .setTarget(first.toBuilder().setPath(pathPrefix + number))
                  .setFile(FileEntry.getDefaultInstance());
              return fixture
                  .world
                  .sleep(interval.multipliedBy(number))
                  .thenCompose(
                      unused ->
                          fixture.callWithRetries(
                              node ->
                                  node.namespace()
                                      .mutate(
                                          request.build(),
                                          PRINCIPAL,
                                          /* fromGateway= */ false,
                                          CONFLICT_TIMEOUT)));
            }));
  }
}
