package io.listguard.server.bucket.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ReleasedObject;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.proto.SlotTask;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** The encodings of claims, releases and prune tasks. */
final class QueueRowsTest {
  private static final ReconcilerKeys ROW_KEYS = new ReconcilerKeys(18);
  private static final String PREFIX = "warehouse/täble/day=1/";

  @Property(tries = 200, seed = "1")
  void claimsAreRestoredAndTheirProblemsStayUncompressed(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 20) int count) {
    Map<String, Claim> claims = createDeleteClaims(random, count);
    claims.replaceAll(
        (key, claim) -> random.nextInt(4) == 0 ? claim.toBuilder().setProblem(key).build() : claim);

    StoredRow row = ClaimRows.createRow(ROW_KEYS, claims);

    assertThat(ClaimRows.parseClaims(row)).isEqualTo(claims);
    Claim first = row.parse(Claim.parser());
    assertThat(1 + first.getSiblingsCount() + first.getCompressedSiblingCount()).isEqualTo(count);
    claims.remove(ReconcilerKeys.getObjectKey(row));
    assertThat(first.getSiblingsMap().values())
        .containsAll(Maps.filterValues(claims, claim -> !claim.getProblem().isEmpty()).values());
  }

  @Property(tries = 200, seed = "1")
  void releasesAreRestored(@ForAll Random random, @ForAll @IntRange(min = 1, max = 20) int count) {
    Map<String, Claim> claims = createDeleteClaims(random, count);

    StoredRow row = createReleaseRow(claims);

    assertThat(ReleaseRows.parseReleases(row))
        .containsExactlyEntriesOf(
            Maps.transformValues(
                claims, claim -> new ReleaseRows.Release(claim.getEtag(), claim.getVersions())));
    ReleasedObject first = row.parse(ReleasedObject.parser());
    assertThat(first.getDueTimestamp()).isEqualTo(7);
    assertThat(1 + first.getSiblingEtagsCount() + first.getCompressedSiblingCount())
        .isEqualTo(count);
  }

  @Property(tries = 20, seed = "1")
  void theNamesOfAPruneTaskAreRestored(@ForAll @IntRange(min = 1, max = 8) int count) {
    List<String> names = List.copyOf(createDeleteClaims(new Random(1), count).keySet());

    SlotTask task = PruneTasks.createTask(SlotTask.newBuilder(), names);

    assertThat(PruneTasks.parseNames(task)).isEqualTo(names);
    assertThat(PruneTasks.countNames(task)).isEqualTo(count);
    assertThat(task.getSerializedSize()).isLessThan(200);
  }

  @Example
  void aSiblingTakesLittleMoreThanItsEtag() {
    Map<String, Claim> claims = createDeleteClaims(new Random(1), 500);

    assertThat(ClaimRows.createRow(ROW_KEYS, claims).value().size()).isLessThan(500 * 36);
    assertThat(createReleaseRow(claims).value().size()).isLessThan(500 * 36);
  }

  private static StoredRow createReleaseRow(Map<String, Claim> claims) {
    ReleasedObject value =
        ReleaseRows.createValue(
            /* dueTimestamp= */ 7,
            Maps.transformValues(claims, Claim::getEtag),
            Maps.transformValues(claims, Claim::getVersions));
    return new StoredRow(
        ROW_KEYS.locateRelease(0, claims.keySet().iterator().next()), value.toByteString());
  }

  private static Map<String, Claim> createDeleteClaims(Random random, int count) {
    Map<String, Claim> claims = new LinkedHashMap<>();
    long firstId = random.nextLong();
    for (int i = 0; i < count; i++) {
      var digest = new byte[16];
      random.nextBytes(digest);
      claims.put(
          PREFIX + "part-%05d-3f2a9c1e-7b4d-4e0a-9c55-0d1f6a7e2b38.parquet".formatted(i),
          Claim.newBuilder()
              .setId(firstId + i)
              .setEtag(HexFormat.of().formatHex(digest))
              .setDeadlineEpochSecond(1_800_000_100)
              .setVersions(
                  ReleasedVersions.newBuilder().setEpochSecond(1_800_000_000 + random.nextInt(3)))
              .build());
    }
    return claims;
  }
}
