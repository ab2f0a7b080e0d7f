package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoreCheckerTest {
  private static final Map<String, String> RENAMED = Map.of("/new/", "", "/new/f", "1", "/g", "2");
  private static final Map<String, String> UNDONE = Map.of("/old/", "", "/old/f", "1", "/g", "2");

  private final RestoreChecker checker = new RestoreChecker(/* backupStartNanos= */ 100);

  @Test
  void renameBeforeTheBackupMustBeRestored() {
    addRename(99, new Result.Applied());
    assertThat(checker.checkEntries(RENAMED, RENAMED, Set.of())).isEmpty();
    assertThat(checker.checkEntries(RENAMED, UNDONE, Set.of())).isPresent();
  }

  @Test
  void renameWithUnknownOutcomeMayFollowTheBackup() {
    addRename(99, new Result.Unknown());
    assertThat(checker.checkEntries(RENAMED, UNDONE, Set.of())).isEmpty();
  }

  @Test
  void renameAfterTheBackupMayBeUndoneButLosesNoBytes() {
    addRename(101, new Result.Applied());
    assertThat(checker.checkEntries(RENAMED, UNDONE, Set.of())).isEmpty();
    assertThat(checker.checkEntries(RENAMED, Map.of("/lost+found-1/f", "1", "/g", "2"), Set.of()))
        .isEmpty();
    assertThat(checker.checkEntries(RENAMED, Map.of("/g", "2"), Set.of("1"))).isEmpty();
    assertThat(checker.checkEntries(RENAMED, Map.of("/g", "2"), Set.of())).isPresent();
    assertThat(checker.checkEntries(RENAMED, Map.of("/old/f", "1", "/g", "3"), Set.of("2")))
        .isPresent();
  }

  private void addRename(long endNanos, Result result) {
    checker.addOperation(
        new Operation(0, 0, endNanos, new Call.Rename("/old", "/new", false), result));
  }
}
