package io.listguard.cli;

import io.listguard.common.Setting;
import io.listguard.launcher.ProcessRole;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "settings", description = "Print the reference of all settings, in Markdown.")
final class SettingsCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(formatReference());
  }

  static String formatReference() {
    var text =
        new StringBuilder(
            """
            # Settings

            `listguard settings` generates this page. Each process reads one UTF-8 `.properties` file when it
            starts. Relative paths start at that file's directory. Sizes are binary: `1k`, `1KB` and `1KiB` are equal.
            A key with two different values is an error, and so is a comment after a value.
            """);
    for (ProcessRole role : List.of(ProcessRole.INDEX, ProcessRole.GATEWAY, ProcessRole.STORE)) {
      text.append("\n## `listguard ").append(role.getCommandName()).append("`\n\n");
      text.append("| key | default | meaning | form |\n| --- | --- | --- | --- |\n");
      role.getDeclarations().forEach(setting -> text.append(formatRow(setting)));
    }
    return text.toString();
  }

  private static String formatRow(Setting<?> setting) {
    String value = setting.defaultText();
    return "| `%s` | %s | %s | %s |\n"
        .formatted(
            setting.key(),
            value == null ? "required" : value.isEmpty() ? "empty" : "`" + value + "`",
            setting.description(),
            setting.type().expectedForm());
  }
}
