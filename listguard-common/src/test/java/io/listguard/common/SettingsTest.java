package io.listguard.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
  private static final Setting<String> NAME = Setting.required("name", ValueType.STRING, "");
  private static final Setting<Duration> LAG = Setting.ofDuration("store.lag", "90s", "");
  private static final Setting<Long> SIZE = Setting.ofSize("cache.size", "1MiB", "");
  private static final Setting<Boolean> ENABLED = Setting.ofBoolean("enabled", false, "");
  private static final Setting<Integer> COUNT = Setting.ofInt("count", 3, 1, 9, "");

  @TempDir Path directory;

  private Settings loadText(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"), text);
    return Settings.load(file, List.of(LAG, SIZE, ENABLED, COUNT, NAME));
  }

  @Test
  void acceptsByteOrderMarkCrlfTrailingSpacesAndAnyLetterCase() throws IOException {
    Settings settings =
        loadText("\uFEFFname = Zoë \r\nstore.lag=1.5S \r\ncache.size=2 gib\r\nenabled=TRUE\t\r\n");

    assertThat(settings.get(NAME)).isEqualTo("Zoë");
    assertThat(settings.get(LAG)).isEqualTo(Duration.ofMillis(1500));
    assertThat(settings.get(SIZE)).isEqualTo(2L << 30);
    assertThat(settings.get(ENABLED)).isTrue();
    assertThat(settings.get(COUNT)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "store.lgg=1s | store.lgg: unknown setting; the closest is store.lag",
        "store.lag=90 | store.lag: expected a duration such as",
        "store.lag=-1s | store.lag: expected a duration such as",
        "store.lag=999999999d | store.lag: expected a duration such as",
        "cache.size=1ib | cache.size: expected a size such as",
        "enabled=yes | enabled: expected true or false, got 'yes'",
        "count=10 | count: expected an integer from 1 to 9, got '10'",
        "count=1 | name: missing; expected a string"
      })
  void reportsFileKeyAndExpectedForm(String line, String expectedMessage) {
    assertThatThrownBy(() -> loadText(line))
        .isInstanceOf(SettingsException.class)
        .hasMessageStartingWith(directory.resolve("node.properties") + ": " + expectedMessage);
  }

  @Test
  void rejectsAKeyWithTwoValues() {
    assertThatThrownBy(() -> loadText("store.lag=10m\nname=a\nstore.lag=90s"))
        .hasMessageContaining("store.lag: set twice");
  }

  @Test
  void rejectsACommentAfterAValue() throws IOException {
    assertThat(loadText(" # a # comment\nname=a#b \\#c").get(NAME)).isEqualTo("a#b #c");
    assertThatThrownBy(() -> loadText("count=1\nname=/data # the fast disk"))
        .hasMessageContaining("line 2: a comment needs its own line");
  }

  @ParameterizedTest
  @CsvSource({"http://user:sec ret@proxy:1", "user:sec@ret@proxy:1", "ftp://user:sec/ret@proxy:1"})
  void omitsThePasswordOfAMalformedUrl(String url) {
    assertThatThrownBy(() -> ValueType.HTTP_URL.parse(url))
        .hasMessageContaining("@proxy:1")
        .hasMessageNotContainingAny("sec", "ret")
        .hasNoCause();
  }

  @Property(seed = "1")
  void formattedDurationParsesToTheSameValue(@ForAll int value, @ForAll boolean inSeconds) {
    Duration duration = inSeconds ? Duration.ofSeconds(value) : Duration.ofNanos(value);

    assertThat(Units.parseDuration(Units.formatDuration(duration))).isEqualTo(duration);
  }

  @Property(seed = "1")
  void propertiesTextPreservesValues(
      @ForAll @Chars({'\\', ':', '=', '#', ' ', '\n', 'u', 'é'}) String value) throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(Settings.DEFAULTS.with(NAME, value).toPropertiesText()));

    assertThat(properties.getProperty("name")).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"secret\"", "'secret' ", "secret ; a comment"})
  void rejectsShellAndIniSyntax(String value) {
    assertThatThrownBy(() -> loadText("name = " + value))
        .hasMessageContaining(": name: ")
        .hasMessageNotContaining("secret");
  }

  @Test
  void acceptsEscapedQuotesAndSemicolonsButNoHomeDirectory() throws IOException {
    assertThat(loadText("name=\\\"a;b \\;c\"").get(NAME)).isEqualTo("\"a;b ;c\"");
    assertThat(loadText(Settings.DEFAULTS.with(NAME, "a ;b").toPropertiesText()).get(NAME))
        .isEqualTo("a ;b");
    assertThatThrownBy(() -> ValueType.PATH.parse("~/audit")).hasMessageContaining("leading ~");
  }
}
