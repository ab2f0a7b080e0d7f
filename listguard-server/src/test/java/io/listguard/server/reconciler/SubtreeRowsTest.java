package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.read.SubtreeProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.ReleaseRows;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that the objects of several directories share, and the listing of those objects. */
class SubtreeRowsTest {
  private static final ReconcilerKeys ROW_KEYS = new ReconcilerKeys(18);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a/b/x a/c/x",
        "a/ a/b/ a/b/c/",
        "a/x a/y/x",
        "x y/x",
        "t/ab/x t/ac/ t/a-/x t/\uD83D\uDE00/x",
        "a/x a/y"
      })
  void claimsAndReleasesKeepTheirKeys(String keyList) {
    Map<String, Claim> claims = new LinkedHashMap<>();
    for (String key : Splitter.on(' ').split(keyList)) {
      claims.put(
          key,
          Claim.newBuilder()
              .setEtag(key)
              .setVersions(ReleasedVersions.newBuilder().setEpochSecond(claims.size() + 1))
              .build());
    }
    StoredRow claimRow = ClaimRows.createRow(ROW_KEYS, claims);
    var releaseRow =
        new StoredRow(
            ROW_KEYS.locateRelease(
                0, SubtreeRows.getRowName(claims.keySet().iterator().next(), claims.keySet())),
            ReleaseRows.createValue(
                    1,
                    Maps.transformValues(claims, Claim::getEtag),
                    Maps.transformValues(claims, Claim::getVersions))
                .toByteString());

    assertThat(ClaimRows.parseClaims(claimRow)).isEqualTo(claims);
    assertThat(ReleaseRows.parseReleases(releaseRow))
        .isEqualTo(
            Maps.transformValues(
                claims, claim -> new ReleaseRows.Release(claim.getEtag(), claim.getVersions())));
    assertThat(claimRow.address().partition())
        .isEqualTo(ROW_KEYS.getPartition(SubtreeRows.getRootPrefix(claims.keySet())));
  }

  @Test
  void aProbeFindsTheObjectsBehindAFullPage() {
    var fixture = new ReconcilerFixture(1, 2048, Map.of(), store -> {});
    for (int number = 0; number < 500; number++) {
      fixture.bucket.putObject("job/1/large/" + number, "");
    }
    List<String> present = List.of("job/1/", "job/1/small/x", "job/10/x", "job/2/", "job/x");
    present.forEach(key -> fixture.bucket.putObject(key, ""));
    fixture.world.runFor(ReconcilerFixture.LAG);
    var probe =
        new SubtreeProbe(
            new StoreProbe(
                fixture.world,
                fixture.bucket.connect(fixture.world),
                new ConcurrencyLimiter(fixture.world, 4),
                new ListedKeyBuffer()));

    Map<String, ObjectSummary> found =
        fixture.world.await(
            probe.findObjects(
                ImmutableList.<String>builder()
                    .addAll(present)
                    .add("job/", "job/1/absent/x", "job/3/x")
                    .build()));

    assertThat(found).containsOnlyKeys(present);
  }
}
