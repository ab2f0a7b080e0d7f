package io.listguard.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.ModeRules;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "adopt",
    description = {
      "Declare that only ListGuard writes under PATH, so that calls there no longer wait for direct writers.",
      "Stop the direct writers first: their later objects are hidden. Takes about one lag bound, and continues if interrupted."
    },
    footer = "%nExample:%n  listguard adopt /warehouse/orders%n  listguard adopt --list")
final class AdoptCommand extends ClientCommand {
  @Option(
      names = "--list",
      description = "Only list the adopted and released paths at and under PATH (default: /).")
  boolean list;

  @Option(names = "--json", description = "With --list, print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", arity = "0..1", description = "An existing directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (list) {
      var request = OverlayRequest.newBuilder().setListModeRules(path.isEmpty() ? "/" : path);
      printRules(client.sendOverlay(request.build(), ADMIN_TIMEOUT).getModeRules(), output);
      return;
    }
    checkArgument(!path.isEmpty(), "PATH is required without --list");
    checkArgument(!json, "--json requires --list");
    System.err.println("Waiting about one lag bound for the earlier direct writes under " + path);
    ListingLag.runOnceListed(
        client, path, ChronoUnit.FOREVER.getDuration(), () -> client.adopt(path));
  }

  private void printRules(ModeRules rules, Output output) throws IOException {
    if (json) {
      output.printJson(rules);
    } else {
      output.printTable(
          List.of("Path", "Mode"),
          rules.getRulesList().stream()
              .map(rule -> List.of(rule.getPath(), rule.getExclusive() ? "exclusive" : "shared"))
              .toList());
    }
  }
}
