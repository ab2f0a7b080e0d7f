package io.listguard.server.bucket.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.StagingKeySuffix;
import java.util.HexFormat;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StagingKeysTest {
  @Property(seed = "1", tries = 200)
  void keyYieldsItsLeaseOnlyInItsOwnCluster(
      @ForAll long incarnation, @ForAll long number, @ForAll long suffix) {
    long leaseId = number >>> 4;
    var keys = new StagingKeys(incarnation);
    String key = keys.getLeasePrefix(leaseId) + HexFormat.of().toHexDigits(suffix);
    assertThat(keys.parseLeaseId(key)).hasValue(leaseId);
    assertThat(new StagingKeys(incarnation + 1).parseLeaseId(key)).isEmpty();
    assertThat(keys.parseLeaseId(key + "0")).isEmpty();
    assertThat(keys.parseLeaseId(key.substring(1))).isEmpty();
  }

  @Property(seed = "1", tries = 200)
  void boundKeyYieldsItsSlot(@ForAll long directoryId, @ForAll long seed) {
    var keys = new StagingKeys(1);
    var path = NamespacePath.parse("/d/f" + seed);
    String key = keys.getLeasePrefix(7) + StagingKeySuffix.createSuffix(new Random(seed), path);
    String boundKey = key + StagingKeySuffix.formatDirectoryId(directoryId);
    assertThat(StagingKeySuffix.parseBinding(key)).isEmpty();
    assertThat(keys.parseLeaseId(boundKey)).hasValue(7);
    assertThat(StagingKeySuffix.parseBinding(boundKey))
        .hasValue(
            new StagingKeySuffix.Binding(directoryId, NamespacePath.hashName(path.getName())));
  }

  @Property(seed = "1", tries = 200)
  void otherTextIsRejected(@ForAll String text) {
    assertThat(new StagingKeys(1).parseLeaseId(StagingKeys.PREFIX + text + "-1-0123456789abcdef"))
        .isEmpty();
  }
}
