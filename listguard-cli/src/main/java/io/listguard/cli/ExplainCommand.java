package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Show what the index and the store each hold for PATH.")
final class ExplainCommand extends ClientCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "Any path, existing or not.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    var request = OverlayRequest.newBuilder().setExplain(path).build();
    Explanation explanation = client.sendOverlay(request, ADMIN_TIMEOUT).getExplanation();
    if (json) {
      output.printJson(explanation);
      return;
    }
    output.printLine(
        "index: " + explanation.getDecidingPath() + " " + describeIndexState(explanation));
    if (!explanation.getStoreKey().isEmpty()) {
      output.printLine(
          "store: lists %s at '%s' and %s under it"
              .formatted(
                  explanation.getStoreShowsObject() ? "an object" : "no object",
                  explanation.getStoreKey(),
                  explanation.getStoreShowsPrefix() ? "objects" : "nothing"));
    }
    for (String note : explanation.getNotesList()) {
      output.printLine("note:  " + note);
    }
  }

  private static String describeIndexState(Explanation explanation) {
    String key = explanation.getObjectKey();
    return switch (explanation.getIndexState()) {
      case FILE ->
          key.isEmpty()
              ? "is an empty file that has no object yet"
              : "is a file whose bytes are at '" + key + "'";
      case AUTHORITATIVE_DIRECTORY -> "is an authoritative directory, listed from the index alone";
      case MERGED_DIRECTORY -> "is a directory merged with the store's prefix '" + key + "'";
      case TOMBSTONE -> "has a tombstone, which hides what the store shows";
      case UNINDEXED -> "has no entry in its merged directory, so the store decides";
      case ABSENT -> "has no entry in its authoritative directory, so it does not exist";
      case UNRECOGNIZED -> "has state " + explanation.getIndexStateValue();
    };
  }
}
