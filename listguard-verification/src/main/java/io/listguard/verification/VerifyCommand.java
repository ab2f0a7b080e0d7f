package io.listguard.verification;

import io.listguard.verification.faults.FaultsCommand;
import picocli.CommandLine.Command;

/** {@code listguard verify}. */
@Command(
    name = "verify",
    description = "Check the guarantees in a scenario.",
    synopsisSubcommandLabel = "SCENARIO",
    subcommands = {FaultsCommand.class})
public final class VerifyCommand {}
