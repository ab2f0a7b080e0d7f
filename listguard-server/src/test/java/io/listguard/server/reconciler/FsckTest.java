package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.Finding;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.inspection.Fsck;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.testing.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FsckTest {
  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});

  private List<String> runFsck(boolean repair) {
    return fixture.runFsck(repair).findings().entrySet().stream()
        .map(
            finding ->
                finding.getKey().getKind()
                    + " "
                    + finding.getKey().getPath()
                    + (finding.getValue() ? " repaired" : ""))
        .toList();
  }

  /** Leaves the entry of a rename whose check of the key limit has missed a long key. */
  private void moveEntry(String source, String destination) {
    Entry entry = fixture.lookUp(NamespacePath.parse(source));
    SlotKey sourceSlot = resolveSlot(source);
    SlotKey slot = resolveSlot(destination);
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          transaction.clearSlot(sourceSlot);
          transaction.putEntry(slot, entry);
          ReconcilerKeys.locateSlotTask(transaction, slot)
              .put(transaction, SlotTask.getDefaultInstance());
          if (entry.hasDirectory()) {
            transaction.recordInvalidation(entry.getDirectory().getDirectoryId());
            PathResolver.putLink(transaction, entry.getDirectory().getDirectoryId(), slot);
          }
          return transaction.commit();
        });
  }

  private SlotKey resolveSlot(String path) {
    return new SlotKey(
        fixture.resolveTarget(path).getParent().getDirectoryId(),
        NamespacePath.parse(path).getName());
  }

  private void deleteRow(Function<Transaction, RowAddress> locator) {
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          locator.apply(transaction).delete(transaction);
          return transaction.commit();
        });
  }

  @Test
  void damagedRowsAreRepaired() {
    fixture.createDirectory("/d");
    fixture.putFile("/d/f", "f");
    fixture.putFile("/unowned", "u");
    fixture.assertConvergesTo(Map.of("d/f", "f", "unowned", "u"));
    long directoryId = fixture.lookUp(NamespacePath.parse("/d")).getDirectory().getDirectoryId();
    deleteRow(transaction -> ReconcilerKeys.locateById(Table.PARENT_LINK, directoryId));
    deleteRow(
        transaction ->
            new ReconcilerKeys(SimulatedCluster.PARTITION_COUNT).locateOwnershipRow("unowned"));
    fixture.putFile("/stalled", "");
    deleteRow(
        transaction ->
            ReconcilerKeys.locateSlotTask(transaction, new SlotKey(DirectoryIds.ROOT, "stalled")));

    assertThat(runFsck(false))
        .containsExactlyInAnyOrder(
            "BROKEN_PARENT_LINK /d", "UNOWNED_OBJECT /unowned", "STALLED_COPY /stalled");
    assertThat(runFsck(true)).hasSize(3).allMatch(line -> line.endsWith("repaired"));
    fixture.assertConvergesTo(Map.of("d/f", "f", "unowned", "u", "stalled", ""));
    assertThat(runFsck(false)).isEmpty();
  }

  @Test
  void directChangesAreReportedAndNoObjectIsDeleted() {
    fixture.createDirectory("/d");
    fixture.createDirectory("/d/x");
    fixture.putFile("/d/missing", "m");
    fixture.putFile("/d/replaced", "r");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.bucket.deleteObject("d/missing");
    for (String key : List.of("d/replaced", "d/unindexed", "d/x")) {
      fixture.bucket.putObject(key, "direct");
    }
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(runFsck(true))
        .containsExactlyInAnyOrder(
            "MISSING_OBJECT /d/missing repaired",
            "REPLACED_OBJECT /d/replaced repaired",
            "UNINDEXED_OBJECT /d/unindexed",
            "SHADOWED_OBJECT /d/x");
    fixture.assertConvergesTo(
        Map.of("d/replaced", "direct", "d/unindexed", "direct", "d/x", "direct", "d/x/", ""));
    assertThat(fixture.listKeys()).containsExactly("d/", "d/replaced", "d/x/");
  }

  @Test
  void lostStagingObjectAndLongKeyAreOnlyReported() {
    String name = "/" + "n".repeat(600);
    fixture.createDirectory(name);
    fixture.putFile(name + "/f", "f");
    moveEntry(name + "/f", name + name);
    fixture.bucket.deleteObject(fixture.explainPath(name + name).getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(runFsck(true))
        .containsExactlyInAnyOrder("KEY_TOO_LONG " + name + name, "MISSING_OBJECT " + name + name);
  }

  @Test
  void objectsUnderTheNameOfAFileAreReported() {
    fixture.createDirectory("/d");
    fixture.putFile("/d/x", "file");
    fixture.assertConvergesTo(Map.of("d/x", "file"));
    fixture.bucket.putObject("d/x/y", "direct");
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(runFsck(false)).containsExactly("UNINDEXED_OBJECT /d/x/");
  }

  /** With {@code blocked}, a direct writer's object sends the copy to a staging key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairKeepsARenamedFileWhoseCopyExists(boolean blocked) {
    fixture.createDirectory("/table");
    fixture.putFile("/incoming", "first");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    if (blocked) {
      fixture.bucket.putObject("table/batch", "foreign");
    }
    fixture.renamePath("/incoming", "/table/batch");
    while (Collections.frequency(fixture.bucket.getContents().values(), "first") < 2) {
      fixture.world.runFor(Duration.ofMillis(20));
    }
    fixture
        .bucket
        .getControl()
        .configure(Map.of("simulator.list-lag", "0s", "simulator.overwrite-lag", "0s"));
    fixture.bucket.putObject("incoming", "second");

    assertThat(runFsck(true)).noneMatch(finding -> finding.endsWith("repaired"));
    fixture.awaitIdle("/");
    assertThat(fixture.readFile("/table/batch")).isEqualTo("first");
  }

  @Test
  void findingsSurviveFilesThatAreAddedBeforeTheSecondCheck() throws IOException {
    fixture.createDirectory("/d");
    fixture.putFile("/d/missing", "m");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.bucket.deleteObject("d/missing");
    fixture.bucket.putObject("d/unindexed", "direct");
    fixture.world.runFor(ReconcilerFixture.LAG);
    Consumer<Duration> addFiles =
        delay -> {
          IntStream.range(0, 1100).forEach(number -> fixture.putFile("/d/" + number, ""));
          fixture.world.runFor(delay);
          assertThat(fixture.awaitIdle("/")).isEmpty();
        };

    Fsck.Report report =
        new Fsck(request -> fixture.sendOverlay(request.toBuilder()), addFiles, progress -> {})
            .checkSubtree("/", /* repair= */ false);

    assertThat(report.findings().keySet())
        .map(Finding::getPath)
        .containsExactlyInAnyOrder("/d/missing", "/d/unindexed");
  }

  /** The rename comes after {@code pageCount} requests, so the cases cover every point of a run. */
  @ParameterizedTest
  @CsvSource({
    "/z/d,/z/e",
    "/z,/y",
    "/z/d,/d",
    "/z/d,/a/d",
    "/z/d/missing,/moved",
    "/z/d/missing,/a/moved"
  })
  void findingSurvivesTheRenameOfItsDirectory(String source, String destination)
      throws IOException {
    List.of("/a", "/z", "/z/d").forEach(fixture::createDirectory);
    fixture.putFile("/z/d/missing", "m");
    fixture.bucket.deleteObject(fixture.explainPath("/z/d/missing").getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);
    for (int pageCount = 1; pageCount <= 10; pageCount++) {
      var remainingCount = new AtomicInteger(pageCount);
      Fsck.Connection connection =
          request -> {
            if (request.hasCheck() && remainingCount.getAndDecrement() == 0) {
              fixture.renamePath(source, destination);
            }
            return fixture.sendOverlay(request.toBuilder());
          };

      Fsck.Report report =
          new Fsck(connection, delay -> {}, progress -> {}).checkSubtree("/", /* repair= */ false);

      assertThat(report.findings().keySet())
          .as("the findings with a rename after %d pages", pageCount)
          .anyMatch(finding -> finding.getKind() == Finding.Kind.MISSING_OBJECT);
      if (remainingCount.get() < 0) {
        fixture.renamePath(destination, source);
      }
    }
  }

  @Test
  void findingSurvivesTheRenameOfItsFileIntoAVisitedDirectory() throws IOException {
    List.of("/a", "/z").forEach(fixture::createDirectory);
    fixture.putFile("/z/missing", "m");
    fixture.bucket.deleteObject(fixture.explainPath("/z/missing").getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);

    Fsck.Report report =
        new Fsck(
                request -> fixture.sendOverlay(request.toBuilder()),
                delay -> {
                  if (fixture.listKeys().contains("z/missing")) {
                    fixture.renamePath("/z/missing", "/a/missing");
                  }
                },
                progress -> {})
            .checkSubtree("/", /* repair= */ false);

    assertThat(report.findings().keySet())
        .as("the findings with a file's rename")
        .anyMatch(finding -> finding.getKind() == Finding.Kind.MISSING_OBJECT);
  }

  @Test
  void findingSurvivesARenameOfItsFileInEachPass() throws IOException {
    fixture.createDirectory("/z");
    fixture.putFile("/z/missing", "m");
    fixture.bucket.deleteObject(fixture.explainPath("/z/missing").getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);
    List<String> paths = new ArrayList<>(List.of("/z/missing", "/missing"));
    Fsck.Connection connection =
        request -> {
          CheckRequest page = request.getCheck();
          // The file leaves each directory just before the page of its entries is read.
          if (page.getDirectoryId() != 0
              && !page.getStorePage()
              && page.getIndexedNamesList().isEmpty() == paths.get(0).equals("/missing")) {
            fixture.renamePath(paths.get(0), paths.get(1));
            Collections.reverse(paths);
          }
          return fixture.sendOverlay(request.toBuilder());
        };

    Fsck.Report report =
        new Fsck(connection, delay -> {}, progress -> {}).checkSubtree("/", /* repair= */ false);

    assertThat(report.unconfirmedFindings())
        .as("the findings with a rename in each pass")
        .anyMatch(finding -> finding.getKind() == Finding.Kind.MISSING_OBJECT);
  }

  @Test
  void healthyFileThatIsRenamedAtEveryRequestIsNoFinding() throws IOException {
    fixture.createDirectory("/z");
    fixture.putFile("/z/file", "f");
    fixture.awaitIdle("/");
    List<String> paths = new ArrayList<>(List.of("/z/file", "/file", "/z/other"));
    Fsck.Connection connection =
        request -> {
          if (request.hasCheck()) {
            fixture.renamePath(paths.get(0), paths.get(1));
            Collections.rotate(paths, -1);
          }
          return fixture.sendOverlay(request.toBuilder());
        };

    Fsck.Report report =
        new Fsck(connection, fixture.world::runFor, progress -> {})
            .checkSubtree("/", /* repair= */ false);

    assertThat(report.findings()).isEmpty();
    assertThat(report.unconfirmedFindings()).isEmpty();
  }

  @Test
  void directoryThatLeavesTheSubtreeDuringTheFirstPassIsChecked() throws IOException {
    List.of("/z", "/z/d").forEach(fixture::createDirectory);
    fixture.putFile("/z/d/missing", "m");
    fixture.bucket.deleteObject(fixture.explainPath("/z/d/missing").getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);
    var pageCount = new AtomicInteger();
    Fsck.Connection connection =
        request -> {
          if (request.getCheck().getIndexedNamesCount() == 0 || pageCount.getAndIncrement() > 0) {
            return fixture.sendOverlay(request.toBuilder());
          }
          fixture.renamePath("/z/d", "/d");
          var response = fixture.sendOverlay(request.toBuilder());
          fixture.renamePath("/d", "/z/d");
          return response;
        };

    Fsck.Report report =
        new Fsck(connection, delay -> {}, progress -> {}).checkSubtree("/z", /* repair= */ false);

    assertThat(report.findings().keySet())
        .anyMatch(finding -> finding.getKind() == Finding.Kind.MISSING_OBJECT);
  }

  /** The second pass lasts longer than the history's retention. */
  @ParameterizedTest
  @CsvSource({"/z/d/missing,/missing", "/z/d,/d"})
  void findingSurvivesRenamesPastBothPasses(String deepPath, String shallowPath)
      throws IOException {
    List.of("/z", "/z/d").forEach(fixture::createDirectory);
    fixture.putFile("/z/d/missing", "m");
    fixture.bucket.deleteObject(fixture.explainPath("/z/d/missing").getObjectKey());
    fixture.world.runFor(ReconcilerFixture.LAG);
    var passCount = new AtomicInteger();
    var renameCount = new AtomicInteger();
    Fsck.Connection connection =
        request -> {
          CheckRequest page = request.getCheck();
          if (request.hasCheck() && page.getDirectoryId() == 0 && !page.getStoreOnly()) {
            if (passCount.incrementAndGet() == 2) {
              fixture.renamePath(shallowPath, deepPath);
            }
          } else if (page.getIndexedNamesList().equals(List.of("z"))
              && renameCount.get() < Math.min(passCount.get(), 2)) {
            renameCount.incrementAndGet();
            fixture.renamePath(deepPath, shallowPath);
          }
          var response = fixture.sendOverlay(request.toBuilder());
          if (passCount.get() == 2 && page.getDirectoryId() != 0 && !page.getStorePage()) {
            fixture.world.runFor(Duration.ofMinutes(2));
          }
          return response;
        };

    Fsck.Report report =
        new Fsck(connection, delay -> {}, progress -> {}).checkSubtree("/", /* repair= */ false);

    assertThat(report.findings().keySet())
        .anyMatch(finding -> finding.getKind() == Finding.Kind.MISSING_OBJECT);
  }

  @Test
  void pathAboveTheLengthLimitIsChecked() {
    String name = "/" + "n".repeat(100);
    String path = "/tree/sub/f";
    List.of("/tree", "/tree/sub").forEach(fixture::createDirectory);
    fixture.putFile(path, "f");
    while (path.length() <= NamespacePath.MAX_PATH_CHARS + name.length()) {
      fixture.createDirectory("/next");
      moveEntry("/tree", "/next" + name);
      fixture.renamePath("/next", "/tree");
      path = path.replace("/tree", "/tree" + name);
    }

    assertThat(runFsck(false)).containsExactly("KEY_TOO_LONG " + path);
  }

  @ParameterizedTest
  @CsvSource({
    "/,d/x/y,/d/x/",
    "/d/x,d/x/y,/d/x/",
    "/d,d/direct,/d/direct",
    "/d/absent,d/absent/f,/d/absent/",
    "/d,d,/d",
    "/,merged//f,/merged//f"
  })
  void searchAfterConvergenceFindsAHiddenKey(String path, String key, String expectedPath)
      throws IOException {
    fixture.createDirectory("/d");
    fixture.putFile("/d/x", "file");
    fixture.assertConvergesTo(Map.of("d/x", "file"));
    var fsck =
        new Fsck(
            request -> fixture.sendOverlay(request.toBuilder()),
            fixture.world::runFor,
            progress -> {});
    assertThat(fsck.findHiddenKeys(path)).isEmpty();
    fixture.bucket.putObject(key, "direct");
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(fsck.findHiddenKeys(path)).map(Finding::getPath).containsExactly(expectedPath);
  }
}
