package io.listguard.server.reconciler;

import io.listguard.objectstore.ObjectSummary;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaleMarkerTest {
  @Test
  void markerInAStaleListingDoesNotReplaceTheDirectorysOwn() {
    var fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
    fixture.createDirectory("/a");
    fixture.bucket.setStaleObjects(List.of(new ObjectSummary("a/", 0, "etag", Instant.EPOCH)));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(15));
    fixture.bucket.setStaleObjects(List.of());

    fixture.assertConvergesTo(Map.of("a/", ""));
  }
}
