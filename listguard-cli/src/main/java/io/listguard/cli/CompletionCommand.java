package io.listguard.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh.",
    footer = "%nExample:%n  source <(listguard completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.println(AutoComplete.bash("listguard", Main.createCommandLine()));
  }
}
