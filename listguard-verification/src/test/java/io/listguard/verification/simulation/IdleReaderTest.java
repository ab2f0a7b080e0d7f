package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.client.Upload;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.server.testing.TestBucket;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader opens a multipart file before its copy, and reads only after its source is deleted. */
class IdleReaderTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final ListGuardClient client =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS)
          .startClient(0, /* singleNode= */ true, Duration.ofMinutes(1))
          .api();

  @ParameterizedTest
  @CsvSource({"/new, overwrite", "/new, rename", "/new, delete", "/merged, delete"})
  void openFileHasItsGracePeriod(String directory, String change) {
    bucket.putObject("merged/sibling", "x");
    world.runFor(LAG.multipliedBy(3));
    String path = directory + "/file";
    Upload upload = world.await(client.createAsync(path, CreateOptions.EXCLUSIVE.withParents()));
    world.await(upload.write(ByteBuffer.allocate(17 << 20).put(0, (byte) 1)));
    assertThat(world.await(upload.commit()).etag()).contains("-");
    OpenFile file = world.await(client.openAsync(path));
    world.runFor(LAG.multipliedBy(12));

    switch (change) {
      case "overwrite" ->
          world.await(client.putAsync(path, new byte[] {2}, CreateOptions.OVERWRITE));
      case "rename" -> world.await(client.renameAsync(path, "/renamed"));
      default -> world.await(client.deleteAsync(directory, DeleteMode.RECURSIVE));
    }
    world.runFor(LAG.dividedBy(4));

    assertThat(readFirstByte(file)).isEqualTo((byte) 1);
  }

  @Test
  void fileThatWasOpenedAtItsOldKeyHasItsGracePeriod() {
    bucket.putObjectInParts("merged/old", "a", ObjectMetadata.EMPTY);
    world.runFor(LAG.multipliedBy(3));
    world.await(client.renameAsync("/merged/old", "/merged/new"));
    OpenFile file = world.await(client.openAsync("/merged/new"));
    world.runFor(LAG.multipliedBy(20));

    world.await(client.deleteAsync("/merged/new", DeleteMode.FILE));
    world.runFor(LAG.dividedBy(4));

    assertThat(readFirstByte(file)).isEqualTo((byte) 'a');
  }

  private byte readFirstByte(OpenFile file) {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    world.await(file.read(0, buffer));
    return buffer.get(0);
  }
}
