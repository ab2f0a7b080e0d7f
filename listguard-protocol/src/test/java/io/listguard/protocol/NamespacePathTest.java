package io.listguard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespacePathTest {
  @Provide
  Arbitrary<List<String>> generateNames() {
    return Arbitraries.of(
            "a", "A", " ", "%2F", "+", "=", "<", "&", "\r", "...", "é", Character.toString(0x1f600))
        .list()
        .ofMinSize(1)
        .ofMaxSize(4)
        .map(parts -> String.join("", parts))
        .list()
        .ofMaxSize(5);
  }

  @Property(seed = "1")
  void namesRoundTripExactly(@ForAll("generateNames") List<String> names) {
    NamespacePath path = NamespacePath.parse("/" + String.join("//", names) + "/");

    assertThat(path.getNames()).isEqualTo(names);
    assertThat(path.toString()).isEqualTo("/" + String.join("/", names));
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(
      strings = {"", "a/b", "/a/../b", "/./a", "/a\0", "/\ud800", "/.listguard", "//.listguard/x"})
  void rejectsInvalidPath(String path) {
    assertThatThrownBy(() -> NamespacePath.parse(path))
        .isInstanceOf(RequestException.class)
        .hasMessageStartingWith("Invalid path");
  }

  @Test
  void limitsNewPathsByUtf8Bytes() {
    NamespacePath.parse("/a/" + "é".repeat(511)).checkCreatable();
    NamespacePath tooLong = NamespacePath.parse("/ab/" + "é".repeat(511));
    assertThatThrownBy(tooLong::checkCreatable).hasMessageContaining("1024 bytes");
    assertThatThrownBy(NamespacePath.parse("/a_$folder$")::checkCreatable)
        .hasMessageContaining("reserved");
  }
}
