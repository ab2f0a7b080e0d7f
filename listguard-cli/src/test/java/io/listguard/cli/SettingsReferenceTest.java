package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsReferenceTest {
  @Test
  void matchesTheDeclarations() {
    assertThat(Path.of("../docs/settings.md"))
        .content(UTF_8)
        .as("run: bin/listguard settings > docs/settings.md")
        .isEqualTo(SettingsCommand.formatReference());
  }
}
