package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.common.ValueType;
import io.listguard.protocol.wire.Backlog;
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
    ListingLag.runOnceListed(
        client, path, timeout, () -> client.sendOverlay(request, REQUEST_TIMEOUT));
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

  static String describeHidden(Finding.Kind kind, String path) {
    return "hidden " + ValueType.formatConstant(kind) + " " + path;
  }

  @Override
  OverlayRequest.Builder createPollRequest(Backlog previous) {
    return OverlayRequest.newBuilder().setNeedsImportCount(true);
  }
}
