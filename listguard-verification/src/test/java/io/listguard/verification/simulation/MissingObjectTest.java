package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Objects with an entry that are deleted directly, as by a lifecycle rule. */
class MissingObjectTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofMinutes(1)).api();

  private void importFiles(String... names) {
    List.of(names).forEach(name -> bucket.putObject("table/" + name, "rows"));
    world.runFor(LAG.multipliedBy(2));
    var request = OverlayRequest.newBuilder().setStartImport("/").build();
    world.await(client.sendOverlayAsync(request, Duration.ofMinutes(1)));
    world.runFor(LAG.multipliedBy(4));
  }

  private void deleteObjects(String... names) {
    List.of(names).forEach(name -> bucket.deleteObject("table/" + name));
    world.runFor(LAG.plus(LONGEST_REQUEST));
  }

  private int readFile(String name) {
    OpenFile file = world.await(client.openAsync("/table/" + name));
    return world.await(file.read(0, ByteBuffer.allocate(100)));
  }

  private void assertReadFailsWithoutWaitingForLag(String name) {
    long startNanos = world.nanoTime();
    assertThatThrownBy(() -> readFile(name)).hasMessageContaining("lifecycle rule");
    assertThat(Duration.ofNanos(world.nanoTime() - startNanos))
        .as("duration of the failing read")
        .isLessThan(LAG);
  }

  private List<String> listNames() {
    return world.await(client.listAsync("/table", ListOptions.RECURSIVE)).stream()
        .map(ListingEntry::name)
        .toList();
  }

  @Test
  void readFailsAndTheExpiredFilesOfItsDirectoryAreRemovedAfterASecondCheck() {
    importFiles("a", "b", "c");
    deleteObjects("a", "b");

    assertReadFailsWithoutWaitingForLag("a");
    world.runFor(LAG.dividedBy(2));
    assertThat(listNames()).containsExactly("a", "b", "c");
    world.runFor(LAG.multipliedBy(2));
    assertThat(listNames()).containsExactly("c");
  }

  @Test
  void fileStaysIfItsObjectIsBackAtTheSecondCheck() {
    importFiles("a");
    deleteObjects("a");
    assertReadFailsWithoutWaitingForLag("a");
    bucket
        .getControl()
        .configure(Map.of("simulator.list-lag", "0s", "simulator.overwrite-lag", "0s"));
    bucket.putObject("table/a", "rows");

    world.runFor(LAG.multipliedBy(4));
    assertThat(listNames()).containsExactly("a");
  }

  private void writeFileAndDeleteItsCopy(Duration copyAge) {
    world.await(client.createDirectoriesAsync("/table"));
    world.await(client.putAsync("/table/a", "rows".getBytes(UTF_8), CreateOptions.EXCLUSIVE));
    world.runFor(copyAge);
    deleteObjects("a");
  }

  @Test
  void readWaitsForARecentCopyThatIsAbsentPastTheLagBound() {
    writeFileAndDeleteItsCopy(LAG.multipliedBy(10));
    OpenFile file = world.await(client.openAsync("/table/a"));

    var read = file.read(0, ByteBuffer.allocate(100));
    world.runFor(LAG);
    bucket.putObject("table/a", "rows");

    assertThat(world.await(read)).isEqualTo(4);
  }

  @Test
  @KnownIssue(id = "imported-object-lags", failure = "read of the lagging object")
  void readWaitsForARecentImportedObjectThatIsAbsentPastTheLagBound() {
    importFiles("a");
    deleteObjects("a");
    OpenFile file = world.await(client.openAsync("/table/a"));

    var read = file.read(0, ByteBuffer.allocate(100));
    world.runFor(LAG);
    bucket.putObject("table/a", "rows");
    world.runFor(LAG.multipliedBy(4));

    assertThat(read).as("read of the lagging object").isCompletedWithValue(4);
  }

  @Test
  @KnownIssue(id = "expired-object-listed", failure = "duration of the failing read")
  void readOfARecentCopyThatWasDeletedFailsAtOnce() {
    writeFileAndDeleteItsCopy(LAG.multipliedBy(10));

    assertReadFailsWithoutWaitingForLag("a");
  }

  @Test
  void readOfAnOldCopyThatWasDeletedFailsAtOnce() {
    writeFileAndDeleteItsCopy(LAG.multipliedBy(260));

    assertReadFailsWithoutWaitingForLag("a");
  }

  @Test
  void clientsFileIsRemovedOnlyIfItsCopyIsOld() {
    writeFileAndDeleteItsCopy(LAG.multipliedBy(10));

    assertThatThrownBy(() -> readFile("a")).hasMessageContaining("lifecycle rule");
    world.runFor(LAG.multipliedBy(10));
    assertThat(listNames()).containsExactly("a");
    world.runFor(LAG.multipliedBy(250));
    assertThat(listNames()).isEmpty();
  }

  @Test
  void absenceWithinALagBoundOfTheWriteIsNoDelete() {
    importFiles("a");
    bucket
        .getControl()
        .configure(
            Map.of(
                "simulator.list-lag",
                "0s",
                "simulator.overwrite-lag",
                "0s",
                "simulator.delete-lag",
                "0s"));
    bucket.putObject("table/a", "new rows");
    assertThatThrownBy(() -> readFile("a")).hasMessageContaining("was replaced");
    bucket.deleteObject("table/a");

    assertThat(isObjectMissing("/table/a")).isFalse();
    world.runFor(LAG.multipliedBy(2));
    assertThat(isObjectMissing("/table/a")).isTrue();
  }

  @Test
  @KnownIssue(id = "expired-object-listed", failure = "listing without a read")
  void expiredFileLeavesTheListingsWithoutARead() {
    importFiles("a", "b");
    deleteObjects("a");
    world.runFor(LAG.multipliedBy(500));

    assertThat(listNames()).as("listing without a read").containsExactly("b");
  }

  @Test
  void readOfARenamedFileWhoseObjectHadExpiredFailsAtOnce() {
    importFiles("a");
    deleteObjects("a");
    world.await(client.renameAsync("/table/a", "/table/b"));

    assertReadFailsWithoutWaitingForLag("b");
  }

  @Test
  @KnownIssue(id = "expired-object-listed", failure = "listing after a rename")
  void expiredFileThatIsRenamedLeavesTheListings() {
    importFiles("a");
    deleteObjects("a");
    world.await(client.renameAsync("/table/a", "/table/b"));
    assertReadFailsWithoutWaitingForLag("b");
    world.runFor(LAG.multipliedBy(500));

    assertThat(listNames()).as("listing after a rename").isEmpty();
  }

  @Test
  @KnownIssue(id = "expired-object-listed", failure = "duration of the failing read")
  void readOfAMissingStagingObjectFailsAtOnceAfterTheLagBound() {
    writeFileAndDeleteItsStagingObject();
    world.runFor(LAG.multipliedBy(2));

    assertReadFailsWithoutWaitingForLag("_temporary/a");
  }

  @Test
  void readOfAnOldMissingStagingObjectFailsAtOnce() {
    writeFileAndDeleteItsStagingObject();
    world.runFor(LAG.multipliedBy(260));

    assertReadFailsWithoutWaitingForLag("_temporary/a");
  }

  private void writeFileAndDeleteItsStagingObject() {
    world.runFor(LAG.multipliedBy(2));
    world.await(client.createDirectoriesAsync("/table/_temporary"));
    world.await(
        client.putAsync("/table/_temporary/a", "rows".getBytes(UTF_8), CreateOptions.EXCLUSIVE));
    bucket.getContents().keySet().stream()
        .filter(key -> key.startsWith(".listguard/staging/"))
        .forEach(bucket::deleteObject);
    assertThat(isObjectMissing("/table/_temporary/a")).isFalse();
  }

  private boolean isObjectMissing(String path) {
    var request = OverlayRequest.newBuilder().setCheckMissingObject(path).build();
    return world.await(client.sendOverlayAsync(request, Duration.ofMinutes(1))).getObjectMissing();
  }
}
