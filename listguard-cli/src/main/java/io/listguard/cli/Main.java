package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.common.ValueType;
import io.listguard.verification.BenchCommand;
import io.listguard.verification.VerifyCommand;
import io.listguard.verification.scale.DemoCommand;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code listguard} command. */
@Command(
    name = "listguard",
    description = "Consistent listings, renames and deletes over an eventually consistent store.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.class,
      ListCommand.class,
      StatCommand.class,
      PutCommand.class,
      GetCommand.class,
      CatCommand.class,
      MakeDirectoryCommand.class,
      MoveCommand.class,
      RemoveCommand.class,
      DiskUsageCommand.class,
      ProtectCommand.class,
      UnprotectCommand.class,
      RetentionCommand.class,
      UndeleteCommand.class,
      SnapshotCommand.class,
      WaitCommand.class,
      AdoptCommand.class,
      ReleaseCommand.class,
      ImportCommand.class,
      AwaitConvergedCommand.class,
      FsckCommand.class,
      ExplainCommand.class,
      StatusCommand.class,
      TopCommand.class,
      StoreCommand.class,
      NodeCommand.class,
      TokenCommand.class,
      BackupCommand.class,
      RestoreCommand.FromBackup.class,
      RestoreCommand.FromBucket.class,
      ProcessCommand.Server.class,
      ProcessCommand.Simulator.class,
      ProcessCommand.Gateway.class,
      DemoCommand.class,
      BenchCommand.class,
      VerifyCommand.class,
      SettingsCommand.class,
      ClasspathCommand.class,
      CompletionCommand.class,
      CommandLine.HelpCommand.class
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:success",
      "1:the operation failed and was not applied, or a check found a fault",
      "2:wrong usage",
      "3:the outcome is unknown"
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  listguard cluster start --directory /tmp/cluster",
      "  . /tmp/cluster/cluster.env",
      "  echo hello | listguard put - /data/_temporary/part-0",
      "  listguard mv /data/_temporary /data/day=1",
      "  listguard ls -R /data"
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine =
        createRoot(arguments)
            .registerConverter(Duration.class, Main::parseDuration)
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setUsageHelpWidth(100)
            .setErr(new PrintWriter(System.err, true, UTF_8))
            .setExecutionExceptionHandler(new FailureHandler());
    addHelpOptions(commandLine);
    return commandLine;
  }

  /** A client command gets a root of its own, because modelling all commands would dominate it. */
  private static CommandLine createRoot(String[] arguments) {
    Command root = Main.class.getAnnotation(Command.class);
    for (Class<?> type : root.subcommands()) {
      if (arguments.length > 0
          && ClientCommand.class.isAssignableFrom(type)
          && type.getAnnotation(Command.class).name().equals(arguments[0])) {
        return new CommandLine(CommandLine.Model.CommandSpec.create().name(root.name()))
            .addSubcommand(type);
      }
    }
    return new CommandLine(new Main());
  }

  private static Duration parseDuration(String text) {
    try {
      return ValueType.DURATION.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              CommandLine.Model.OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Show this help message and exit.")
                  .build());
    }
    command.getSubcommands().values().forEach(Main::addHelpOptions);
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"listguard " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
