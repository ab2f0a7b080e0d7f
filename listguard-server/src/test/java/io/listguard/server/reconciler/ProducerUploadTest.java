package io.listguard.server.reconciler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadedPart;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A direct writer's multipart upload starts before a recursive delete and completes after it. */
class ProducerUploadTest {
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 200, Map.of(), store -> store.putObject("d/f", "old"));
  private final TestBucket bucket = fixture.bucket;

  @Test
  void uploadThatIsDatedAtItsCompletionSurvives() {
    assertThat(completeUploadAfterDelete()).hasSize(1);
  }

  @Test
  @KnownIssue(id = "spanning-multipart-upload", failure = "the object of the upload")
  void uploadThatIsDatedAtItsStartSurvives() {
    bucket.setQuirks("upload-start-date");
    assertThat(completeUploadAfterDelete()).as("the object of the upload").hasSize(1);
  }

  private List<ObjectSummary> completeUploadAfterDelete() {
    MultipartUpload upload =
        bucket.awaitRequest(store -> store.createUpload("d/large", ObjectMetadata.EMPTY, null));
    UploadedPart part =
        bucket.awaitRequest(store -> store.uploadPart(upload, 1, UTF_8.encode("new"), null));
    fixture.deletePath("/d");
    fixture.world.runFor(Duration.ofSeconds(5));
    bucket.awaitRequest(store -> store.completeUpload(upload, List.of(part), null));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(20));
    return bucket.getControl().listTruth("d/large");
  }
}
