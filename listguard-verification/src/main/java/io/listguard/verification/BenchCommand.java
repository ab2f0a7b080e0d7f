package io.listguard.verification;

import io.listguard.verification.scale.DirectoriesCommand;
import io.listguard.verification.scale.ExistingCommand;
import io.listguard.verification.scale.FailoverCommand;
import io.listguard.verification.scale.IsolationCommand;
import io.listguard.verification.scale.LargeDirectoryCommand;
import io.listguard.verification.scale.LargeIndexCommand;
import io.listguard.verification.scale.NightCommand;
import io.listguard.verification.scale.NightlyCommand;
import io.listguard.verification.scale.OverloadCommand;
import io.listguard.verification.scale.TreesCommand;
import io.listguard.verification.scale.WholeBucketCommand;
import picocli.CommandLine.Command;

/** {@code listguard bench}. */
@Command(
    name = "bench",
    description = "Measure a workload.",
    synopsisSubcommandLabel = "WORKLOAD",
    subcommands = {
      NightlyCommand.class,
      FailoverCommand.class,
      IsolationCommand.class,
      OverloadCommand.class,
      NightCommand.class,
      DirectoriesCommand.class,
      ExistingCommand.class,
      LargeDirectoryCommand.class,
      TreesCommand.class,
      LargeIndexCommand.class,
      WholeBucketCommand.class
    })
public final class BenchCommand {}
