package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.gateway.GatewayBackends;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.UploadedPart;
import io.listguard.s3api.S3Backend;
import io.listguard.server.testing.TestBucket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MultipartLeaseTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);

  @Test
  void anotherGatewayCompletesTheUploadOfAKilledOne() {
    Deployment.Client first = startClient(0);
    S3Backend gateway = createGateway(first);
    MultipartUpload upload = world.await(gateway.createUpload("t/file", ObjectMetadata.EMPTY));
    S3Backend.ObjectWriter part = world.await(gateway.openPartWriter(upload, 1));
    world.await(part.write(ByteBuffer.wrap("content".getBytes(UTF_8))));
    List<UploadedPart> parts = List.of(new UploadedPart(1, world.await(part.commit())));
    first.process().kill();
    world.runFor(LAG.multipliedBy(100));

    world.await(
        createGateway(startClient(1)).completeUpload(upload, parts, S3Backend.WriteCondition.NONE));

    world.runFor(LAG.multipliedBy(40));
    assertThat(bucket.getContents()).containsEntry("t/file", "content");
  }

  private Deployment.Client startClient(int id) {
    return deployment.startClient(id, /* singleNode= */ false, Duration.ofMinutes(1));
  }

  private S3Backend createGateway(Deployment.Client gateway) {
    return GatewayBackends.createBackend(
        gateway.api(), deployment.connectStore(gateway.process()), gateway.process());
  }
}
