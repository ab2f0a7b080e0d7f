package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.GlobFilter;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class GlobSearchTest {
  @Test
  void affixFilterAgreesWithHadoop() throws IOException {
    for (String pattern : List.of("*", "a*", "*a", "a*a", "a=*.b", "*.b", "_-*")) {
      for (String name : List.of("a", "aa", "a\na", "a😀a", "A", "a=.b", "a=1xb", ".b", "_-")) {
        var path = new Path("/" + name);
        assertThat(GlobSearch.createAffixFilter(pattern).accept(path))
            .as("pattern %s, name %s", pattern, name)
            .isEqualTo(new GlobFilter(pattern).accept(path));
      }
    }
  }
}
