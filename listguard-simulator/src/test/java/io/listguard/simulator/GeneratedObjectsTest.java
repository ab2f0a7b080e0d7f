package io.listguard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;

class GeneratedObjectsTest {
  /** The second and third tables are partitioned, and the third is partial. */
  private static final GeneratedObjects OBJECTS = new GeneratedObjects(595_000, 1, 1);

  @Property(seed = "1", tries = 20_000)
  void ceilingIsFirstKeyAtOrAfterAnyKey(
      @ForAll @LongRange(max = 900_000) long index,
      @ForAll @IntRange(max = 110) int prefixLength,
      @ForAll @Chars({'/', '0', '9', '_', 'j', 'z'}) @StringLength(max = 4) String suffix) {
    String generatedKey = OBJECTS.getKey(index);
    String key = generatedKey.substring(0, Math.min(prefixLength, generatedKey.length())) + suffix;

    long ceiling = OBJECTS.findCeiling(ByteString.copyFromUtf8(key));

    assertThat(ceiling).isBetween(0L, OBJECTS.objectCount());
    if (ceiling > 0) {
      assertThat(OBJECTS.getKey(ceiling - 1)).isLessThan(key);
    }
    if (ceiling < OBJECTS.objectCount()) {
      assertThat(OBJECTS.getKey(ceiling)).isGreaterThanOrEqualTo(key);
    }
  }
}
