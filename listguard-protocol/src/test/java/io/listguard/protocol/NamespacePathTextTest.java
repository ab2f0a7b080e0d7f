package io.listguard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class NamespacePathTextTest {
  @Property(seed = "1")
  void textIsCanonicalWhateverTheSlashes(
      @ForAll @Chars({'/', 'a', 'é'}) @StringLength(max = 30) String suffix) {
    List<String> names = Splitter.on('/').omitEmptyStrings().splitToList(suffix);

    NamespacePath path = NamespacePath.parse("/" + suffix);

    assertThat(path.getNames()).isEqualTo(names);
    assertThat(path.toKey()).isEqualTo(String.join("/", names));
    assertThat(path).hasToString("/" + String.join("/", names));
  }

  @Test
  void nameLimitCountsBytes() {
    assertThat(NamespacePath.isValidName("€".repeat(341) + "a")).isTrue();
    assertThat(NamespacePath.isValidName("€".repeat(342))).isFalse();
  }
}
