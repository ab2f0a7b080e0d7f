package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.launcher.ProcessRole;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsReferenceTest {
  @Test
  void namesOnlyCommandsThatExist() {
    for (ProcessRole role : ProcessRole.values()) {
      assertThat(Main.createCommandLine().getSubcommands()).containsKey(role.getCommandName());
    }
  }

  @Test
  void matchesTheDeclarations() {
    assertThat(Path.of("../docs/operating/settings.md"))
        .content(UTF_8)
        .as("run: bin/listguard settings > docs/operating/settings.md")
        .isEqualTo(SettingsCommand.formatReference());
  }
}
