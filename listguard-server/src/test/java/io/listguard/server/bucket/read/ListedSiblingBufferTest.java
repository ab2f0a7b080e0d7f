package io.listguard.server.bucket.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectSummary;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ListedSiblingBufferTest {
  private final ListedSiblingBuffer listedKeyBuffer = new ListedSiblingBuffer();

  private void addObject(String key, String etag, long epochSecond) {
    listedKeyBuffer.addObject(new ObjectSummary(key, 1, etag, Instant.ofEpochSecond(epochSecond)));
  }

  @BeforeEach
  void markObjectsOwned() {
    IntStream.range(0, 1000).forEach(number -> addObject("file-" + number, "etag", 1));
    listedKeyBuffer.markOwned(listedKeyBuffer.drainObjects().values());
  }

  @Test
  void omitsOnlyTheVersionsThatWereOwned() {
    addObject("file-1", "etag", 1);
    addObject("file-2", "other", 1);
    addObject("file-3", "etag", 2);
    addObject("other", "etag", 1);

    assertThat(listedKeyBuffer.drainObjects()).containsOnlyKeys("file-2", "file-3", "other");
  }

  @Test
  void reportsAnOwnedVersionAgainLater() {
    IntStream.range(0, 256).forEach(unused -> listedKeyBuffer.drainObjects());

    addObject("file-1", "etag", 1);

    assertThat(listedKeyBuffer.drainObjects()).containsOnlyKeys("file-1");
  }
}
