package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.listguard.protocol.listing.BlockEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockWriterTest {
  private static final int MAX_ENTRY_COUNT = 60_000;

  /** The tasks run newest first, and only when the writer waits. */
  private final Deque<Runnable> tasks = new ArrayDeque<>();

  private int taskCount;

  private EncodedListing writePage(BlockWriter writer, long maxByteCount) {
    for (int index = 0; index < MAX_ENTRY_COUNT; index++) {
      while (writer.findEncodingToAwait(maxByteCount) != null) {
        runTask();
      }
      if (writer.getByteCount() >= maxByteCount) {
        break;
      }
      writer.addEntry(
          new BlockEntry("part-%07d".formatted(index).getBytes(UTF_8), index, 0, new byte[0]));
    }
    CompletableFuture<EncodedListing> listing = writer.finishListing();
    while (!listing.isDone()) {
      runTask();
    }
    return listing.join();
  }

  private void runTask() {
    taskCount++;
    tasks.pop().run();
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, Integer.MAX_VALUE})
  void concurrentEncodingGivesTheSameBlocksAndEndsThePageAtTheSameOne(long maxByteCount) {
    EncodedListing expected = writePage(new BlockWriter(/* includeEtags= */ false), maxByteCount);

    EncodedListing actual =
        writePage(new BlockWriter(/* includeEtags= */ false, tasks::push), maxByteCount);

    assertThat(taskCount).isGreaterThan(10);
    assertThat(actual.entryCount).isEqualTo(expected.entryCount);
    assertThat(Lists.transform(actual.blocks, block -> block.digest))
        .isEqualTo(Lists.transform(expected.blocks, block -> block.digest));
  }
}
