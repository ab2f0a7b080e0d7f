package io.listguard.verification.history;

import static io.listguard.verification.history.Violation.Kind.DIRECT_WRITE_MISPLACED;
import static io.listguard.verification.history.Violation.Kind.OBJECT_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.history.DirectWriteModel.Interval;
import io.listguard.verification.history.DirectWriteModel.Version;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DirectWriteModelTest {
  private static final Map<String, String> NOTHING = Map.of();

  private final DirectWriteModel model = new DirectWriteModel(/* storeHonorsConditions= */ true);

  @Test
  void onlyARecursiveDeleteRemovesUnnamedObjects() {
    Map<String, String> object = Map.of("/d/sibling/f", writeObject("/d/sibling/f", 1, 0));
    applyCall(new Call.DeleteObject("/d"), 1);
    applyCall(new Call.Delete("/d", false), 1);
    model.addCall(
        new Call.Delete("/d", true), createInterval(1), new Result.Refused(ErrorCode.UNAVAILABLE));
    assertThat(findViolations(object, object)).isEmpty();
    assertThat(findViolations(NOTHING, NOTHING)).containsExactly(OBJECT_LOST);
    assertThat(findViolations(object, NOTHING)).containsExactly(DIRECT_WRITE_MISPLACED);

    applyCall(new Call.Delete("/d", true), 2);
    assertThat(findViolations(NOTHING, NOTHING)).isEmpty();
    assertThat(findViolations(object, object)).contains(DIRECT_WRITE_MISPLACED);
  }

  @Test
  void callWithUnknownOutcomeMayApplyAtAnyLaterTime() {
    model.addCall(new Call.Delete("/d", true), createInterval(0), new Result.Unknown());
    Map<String, String> object = Map.of("/d/f", writeObject("/d/f", 1, 100));
    assertThat(findViolations(object, object)).isEmpty();
    assertThat(findViolations(NOTHING, NOTHING)).isEmpty();
  }

  @Test
  void renameCoversWritesUntilTheEndOfTheWindow() {
    applyCall(new Call.Rename("/old", "/new", false), 0);
    String concurrent = writeObject("/old/concurrent", 1, 3);
    String late = writeObject("/old/late", 2, 4);
    for (String path : List.of("/old/concurrent", "/new/concurrent")) {
      Map<String, String> objects = Map.of(path, concurrent, "/old/late", late);
      assertThat(findViolations(objects, objects)).isEmpty();
    }
    Map<String, String> moved = Map.of("/new/concurrent", concurrent, "/new/late", late);
    assertThat(findViolations(moved, moved)).contains(DIRECT_WRITE_MISPLACED);
    Map<String, String> duplicated =
        Map.of("/old/concurrent", concurrent, "/new/concurrent", concurrent, "/old/late", late);
    assertThat(findViolations(duplicated, duplicated)).containsExactly(DIRECT_WRITE_MISPLACED);
    assertThat(model.mayShowFile("/new/late")).isFalse();
  }

  @Test
  void deleteInAMergedDirectoryCoversNoLaterWrite() {
    writeObject("/d/old/earlier", 1, 0);
    applyCall(new Call.Delete("/d/old", true), 10);
    writeObject("/d/old/later", 2, 11);

    assertThat(findViolations(NOTHING, NOTHING)).containsExactly(OBJECT_LOST);
  }

  @Test
  void renamedDirectoryMayHideALaterWriteButKeepsIt() {
    applyCall(new Call.Rename("/old", "/new", true), 0);
    Map<String, String> object = Map.of("/new/f", writeObject("/new/f", 1, 100));
    assertThat(findViolations(object, NOTHING)).isEmpty();
    assertThat(findViolations(NOTHING, NOTHING)).containsExactly(OBJECT_LOST);
  }

  @Test
  void renameMovesTheLatestVersionAndTheContentOfAMarker() {
    String older = writeObject("/old/f", 1, 0);
    String newer = writeObject("/old/f", 2, 10);
    String marker = writeObject("/old/page/", 3, 10);
    applyCall(new Call.Rename("/old", "/new", false), 10);
    Map<String, String> stored = Map.of("/new/f", newer, "/new/page/", marker);
    Map<String, String> visible = Map.of("/new/f", newer, "/new/page/", "");
    assertThat(findViolations(stored, visible)).isEmpty();
    assertThat(findViolations(Map.of("/new/f", newer), visible)).containsExactly(OBJECT_LOST);
    assertThat(findViolations(stored, Map.of("/new/f", older, "/new/page/", "")))
        .contains(DIRECT_WRITE_MISPLACED);
  }

  @Test
  void deleteMayHideOnlyAConcurrentVersion() {
    Map<String, String> old = Map.of("/old", writeObject("/old", 1, 0));
    Map<String, String> recent = Map.of("/recent", writeObject("/recent", 2, 9));
    applyCall(new Call.DeleteObject("/old"), 10);
    applyCall(new Call.DeleteObject("/recent"), 10);
    assertThat(findViolations(recent, NOTHING)).isEmpty();
    assertThat(findViolations(recent, recent)).contains(DIRECT_WRITE_MISPLACED);
    assertThat(findViolations(old, NOTHING)).containsExactly(DIRECT_WRITE_MISPLACED);
  }

  @Test
  void identicalRewriteAfterADeleteMustStay() {
    writeObject("/_SUCCESS", 1, 0);
    applyCall(new Call.Delete("/_SUCCESS", false), 10);
    Map<String, String> rewrite = Map.of("/_SUCCESS", writeObject("/_SUCCESS", 1, 14));
    assertThat(findViolations(rewrite, rewrite)).isEmpty();
    assertThat(findViolations(rewrite, NOTHING)).containsExactly(DIRECT_WRITE_MISPLACED);
    assertThat(model.checkFinalState(NOTHING, NOTHING).lostRewrites()).containsExactly("/_SUCCESS");
  }

  @Test
  void conditionalDeleteCannotRemoveOtherBytes() {
    writeObject("/f", 1, 0);
    applyCall(new Call.Delete("/f", false), 10);
    writeObject("/f", 2, 11);
    assertThat(findViolations(NOTHING, NOTHING)).containsExactly(OBJECT_LOST);
  }

  @Test
  void authoritativeDirectoryHidesAnObjectUntilItsImport() {
    var version = new Version(new Content(1, 100), Map.of());
    model.addDirectWrite("/d/f", version, createInterval(0), /* hidden= */ true);
    Map<String, String> object = Map.of("/d/f", version.content().computeEtag());
    assertThat(findViolations(object, NOTHING)).isEmpty();
    assertThat(findViolations(object, object)).containsExactly(DIRECT_WRITE_MISPLACED);
    model.revealObjects("/d");
    assertThat(findViolations(object, object)).isEmpty();
    assertThat(findViolations(object, NOTHING)).containsExactly(DIRECT_WRITE_MISPLACED);
  }

  @Test
  void recursiveDeleteKeepsAHiddenObjectHidden() {
    var version = new Version(new Content(1, 100), Map.of());
    model.addDirectWrite("/d/f", version, createInterval(0), /* hidden= */ true);
    applyCall(new Call.Delete("/d", true), 10);
    Map<String, String> object = Map.of("/d/f", version.content().computeEtag());
    assertThat(findViolations(object, NOTHING)).isEmpty();
    assertThat(findViolations(object, object)).containsExactly(DIRECT_WRITE_MISPLACED);
    assertThat(findViolations(NOTHING, NOTHING)).containsExactly(OBJECT_LOST);
  }

  /** Returns the object's ETag. */
  private String writeObject(String path, long seed, int second) {
    var version = new Version(new Content(seed, 100), Map.of());
    model.addDirectWrite(path, version, createInterval(second), /* hidden= */ false);
    return version.content().computeEtag();
  }

  private void applyCall(Call.Mutation call, int second) {
    model.addCall(call, createInterval(second), new Result.Applied());
  }

  private static Interval createInterval(int second) {
    return new Interval(Instant.ofEpochSecond(second), Instant.ofEpochSecond(second));
  }

  private List<Violation.Kind> findViolations(
      Map<String, String> storedEtags, Map<String, String> visibleEtags) {
    return model.checkFinalState(storedEtags, visibleEtags).violations().stream()
        .map(Violation::kind)
        .toList();
  }
}
