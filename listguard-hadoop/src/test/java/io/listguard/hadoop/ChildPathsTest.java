package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.hadoop.fs.Path;

class ChildPathsTest {
  @Provide
  Arbitrary<String> relativePaths() {
    return Arbitraries.oneOf(
            Arbitraries.strings().withChars("ab09-_.=+,@~"),
            Arbitraries.strings().withChars("a20%: ?#[é日"),
            Arbitraries.strings().ascii())
        .filter(NamespacePath::isValidName)
        .list()
        .ofMinSize(1)
        .ofMaxSize(2)
        .map(names -> String.join("/", names));
  }

  @Property(seed = "1")
  void childEqualsParsedPath(
      @ForAll boolean underRoot,
      @ForAll("relativePaths") String directory,
      @ForAll("relativePaths") String name) {
    String prefix = "listguard://bucket/" + (underRoot ? "" : directory + "/");
    byte[] bytes = name.getBytes(UTF_8);

    Path child = new ChildPaths(new Path(prefix)).resolveName(bytes, bytes.length);

    Path expected = new Path(prefix + name);
    assertThat(child).isEqualTo(expected).hasSameHashCodeAs(expected).hasToString(prefix + name);
    assertThat(child.toUri()).hasToString(expected.toUri().toString());
  }
}
