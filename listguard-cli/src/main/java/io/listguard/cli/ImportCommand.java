package io.listguard.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.HiddenObjects;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description =
        "Index the bucket's objects under PATH, so that listings no longer ask the store.")
final class ImportCommand extends BacklogCommand {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop waiting after this long; the import continues (default: 24h).")
  Duration timeout = Duration.ofDays(1);

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    var request =
        OverlayRequest.newBuilder()
            .setStartImport(path)
            .setImportToken(new SecureRandom().nextLong())
            .build();
    startImport(client, request);
    awaitBacklog(client, output, timeout, backlog -> backlog.getImportCount() == 0);
    HiddenObjects hidden =
        client
            .sendOverlay(
                OverlayRequest.newBuilder().setGetHiddenObjects(path).build(), REQUEST_TIMEOUT)
            .getHiddenObjects();
    for (HiddenObject object : hidden.getObjectsList()) {
      String objectPath = "/" + object.getKey();
      String line =
          object.getImported()
              ? "added " + objectPath
              : describeHidden(object.getKind(), objectPath);
      if (json) {
        System.err.println(line);
      } else {
        output.printLine(line);
      }
    }
    if (hidden.getTruncated()) {
      System.err.println(
          "The list is incomplete. 'listguard fsck " + path + "' names the hidden objects.");
    }
  }

  /** The store may list a new directory only after a lag bound. */
  private void startImport(ListGuardClient client, OverlayRequest request) throws IOException {
    var stopwatch = Stopwatch.createStarted();
    Duration maxWait = null;
    while (true) {
      Duration elapsed = stopwatch.elapsed();
      try {
        client.sendOverlay(request, REQUEST_TIMEOUT);
        return;
      } catch (ListGuardException failure) {
        if (failure.getCode() != ErrorCode.NOT_FOUND
            || (maxWait != null && elapsed.compareTo(maxWait) >= 0)) {
          throw failure;
        }
        if (maxWait == null) {
          maxWait = Comparators.min(timeout, readLagBound(client, failure));
          System.err.println(
              "Waiting up to " + Units.formatDuration(maxWait) + " for the store to list " + path);
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  /** Throws {@code absence} if the token may not read the cluster's status. */
  private static Duration readLagBound(ListGuardClient client, ListGuardException absence)
      throws ListGuardException {
    try {
      return Duration.ofMillis(client.readClusterStatus(REQUEST_TIMEOUT).getLagBoundMillis());
    } catch (ListGuardException failure) {
      throw failure.getCode() == ErrorCode.PERMISSION_DENIED ? absence : failure;
    }
  }

  static String describeHidden(Finding.Kind kind, String path) {
    return "hidden " + ValueType.formatConstant(kind) + " " + path;
  }

  @Override
  OverlayRequest.Builder createPollRequest(Backlog previous) {
    return OverlayRequest.newBuilder().setNeedsImportCount(true);
  }
}
