package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketCheckerTest {
  private static final String EMPTY_ETAG = Content.computeEtag(new byte[0]);
  private static final List<ListingEntry> ENTRIES =
      List.of(
          new ListingEntry("d", true, 0, 0, ""),
          new ListingEntry("d/empty", true, 0, 0, ""),
          new ListingEntry("d/f", false, 1, 0, "etag"));

  private final Map<String, String> etagsByKey =
      new HashMap<>(Map.of(".listguard/owners/1", "any", "d/empty/", EMPTY_ETAG, "d/f", "etag"));

  @Test
  void acceptsConvergedBucket() {
    assertThat(checkBucket()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/f", "d/empty/", ".listguard/owners/1"})
  void rejectsMissingObject(String key) {
    etagsByKey.remove(key);
    assertThat(checkBucket().orElseThrow().message()).contains("missing objects: 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/", "d/f", "d/deleted", ".listguard/staging/1", ".listguard/owners/2"})
  void rejectsUnexpectedObjectOrBytes(String key) {
    etagsByKey.put(key, EMPTY_ETAG);
    assertThat(checkBucket().orElseThrow().message()).contains("1 [" + key + "]");
  }

  private Optional<Violation> checkBucket() {
    List<ObjectSummary> objects =
        etagsByKey.entrySet().stream()
            .map(object -> new ObjectSummary(object.getKey(), 0, object.getValue(), Instant.EPOCH))
            .toList();
    return BucketChecker.checkObjects("", ENTRIES, objects);
  }
}
