package io.listguard.verification;

import io.listguard.verification.faults.FaultsCommand;
import io.listguard.verification.faults.MembershipCommand;
import io.listguard.verification.faults.RebuildCommand;
import io.listguard.verification.scale.ExistingBucketCommand;
import io.listguard.verification.scale.HotDirectoryCommand;
import io.listguard.verification.scale.InterruptedRenameCommand;
import io.listguard.verification.scale.PruningCommand;
import picocli.CommandLine.Command;

/** {@code listguard verify}. */
@Command(
    name = "verify",
    description = "Check the guarantees in a scenario.",
    synopsisSubcommandLabel = "SCENARIO",
    subcommands = {
      FaultsCommand.class,
      MembershipCommand.class,
      RebuildCommand.class,
      HotDirectoryCommand.class,
      InterruptedRenameCommand.class,
      PruningCommand.class,
      ExistingBucketCommand.class
    })
public final class VerifyCommand {}
