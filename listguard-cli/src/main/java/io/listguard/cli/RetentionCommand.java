package io.listguard.cli;

import com.google.common.collect.Lists;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Units;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.RetentionRule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "retention",
    description = "Keep deleted and overwritten files, so that `undelete` can bring them back.",
    subcommands = {RetentionCommand.SetRule.class, RetentionCommand.ListRules.class})
final class RetentionCommand {
  private RetentionCommand() {}

  @Command(
      name = "set",
      description = "Set how long removals at and under PATH are kept, also the earlier ones.",
      footer = "%nExample:%n  listguard retention set /warehouse --keep 7d")
  static final class SetRule extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "An existing directory.")
    String path = "";

    @Option(
        names = "--keep",
        required = true,
        paramLabel = "DURATION",
        description = "Such as 7d. 0s keeps nothing, and deletes what has been kept.")
    Duration keep = Duration.ZERO;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      client.getHistoryClient().setRetention(path, keep);
    }
  }

  @Command(name = "list", description = "List the retentions that apply at and under PATH.")
  static final class ListRules extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "0..1", description = "Default: /.")
    String path = "/";

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      List<RetentionRule> rules = client.getHistoryClient().listRetentionRules(path);
      if (json) {
        output.printJson(HistoryResponse.newBuilder().addAllRetentionRules(rules));
        return;
      }
      output.printTable(
          List.of("Path", "Keep"),
          Lists.transform(
              rules,
              rule ->
                  List.of(
                      rule.getPath(),
                      Units.formatDuration(Duration.ofSeconds(rule.getKeepSeconds())))));
    }
  }
}
