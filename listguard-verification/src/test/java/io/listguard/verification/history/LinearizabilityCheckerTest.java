package io.listguard.verification.history;

import static io.listguard.protocol.wire.ErrorCode.ALREADY_EXISTS;
import static io.listguard.protocol.wire.ErrorCode.NOT_FOUND;
import static io.listguard.protocol.wire.ErrorCode.PRECONDITION_FAILED;
import static io.listguard.protocol.wire.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test builds a valid history, then adds the one operation that makes it wrong. */
class LinearizabilityCheckerTest {
  private static final Content FIRST = new Content(1, 8);
  private static final Content SECOND = new Content(2, 8);
  private static final Result APPLIED = new Result.Applied();
  private static final Result ABSENT = new Result.Rejected(NOT_FOUND);
  private static final Call LIST_ALL = new Call.ListDirectory("/", true);

  private final List<Operation> operations = new ArrayList<>();
  private long nowNanos;

  @Test
  void rejectsLostCreate() {
    addFiles("/f");
    assertWrong(LIST_ALL, createListing(), "missing entries [f:8]");
  }

  @Test
  void rejectsEntryAtTheStartKey() {
    addFiles("/a", "/b");
    var list = new Call.ListDirectory("/", false, 1, "a");
    addSequential(list, createListing("b"));
    assertWrong(list, createListing("a", "b"), "unexpected entries [a:8]");
  }

  @Test
  void rejectsReappearanceAfterDelete() {
    addFiles("/f");
    addSequential(new Call.Delete("/f", false), APPLIED);
    addSequential(LIST_ALL, createListing());
    assertWrong(LIST_ALL, createListing("f"), "unexpected entries [f:8]");
  }

  @Test
  void deleteObjectAlwaysSucceedsAndRemovesOnlyAFile() {
    addSequential(new Call.CreateDirectory("/d"), APPLIED);
    addFiles("/f");
    for (String path : List.of("/d", "/f", "/missing/f")) {
      addSequential(new Call.DeleteObject(path), APPLIED);
    }
    addSequential(LIST_ALL, createListing("d/"));
    assertWrong(LIST_ALL, createListing("d/", "f"), "unexpected entries [f:8]");
  }

  @Test
  void rejectsFileUnderBothNamesDuringRename() {
    startDirectoryRename();
    assertWrong(LIST_ALL, createListing("d/", "d/1", "d/2", "s/", "s/1", "s/2"), "unexpected");
  }

  @Test
  void rejectsFileUnderNeitherNameDuringRename() {
    startDirectoryRename();
    addSequential(new Call.Lookup("/s/1"), ABSENT);
    assertWrong(new Call.Lookup("/d/1"), ABSENT, "Lookup[path=/d/1]");
  }

  @Test
  void rejectsPartialRename() {
    startDirectoryRename();
    assertWrong(new Call.ListDirectory("/d", false), createListing("1"), "path=/d");
  }

  @Test
  void rejectsOldNameAfterNewNameWasSeen() {
    startDirectoryRename();
    addSequential(new Call.ListDirectory("/", false), createListing("s/"));
    addSequential(new Call.ListDirectory("/", false), createListing("d/"));
    assertWrong(new Call.ListDirectory("/", false), createListing("s/"), "unexpected entries [s/]");
  }

  @Test
  void rejectsListingThatMixesTwoInstants() {
    addFiles("/a", "/b");
    operations.add(new Operation(1, 0, 100, LIST_ALL, createListing("a")));
    assertValid();
    operations.add(new Operation(2, 0, 100, LIST_ALL, createListing("b")));
    assertViolation("client 2");
  }

  @Test
  void rejectsListingInUtf16Order() {
    addFiles("/\uff21", "/😀");
    addSequential(LIST_ALL, createListing("\uff21", "😀"));
    assertWrong(LIST_ALL, createListing("😀", "\uff21"), "out of order");
  }

  @Test
  void rejectsRepeatedEntry() {
    addFiles("/a");
    assertWrong(LIST_ALL, createListing("a", "a"), "repeated");
  }

  @Test
  void rejectsStaleBytesOfEqualLength() {
    addFiles("/f");
    addSequential(new Call.Put("/f", SECOND, true), APPLIED);
    addSequential(new Call.Read("/f"), new Result.FoundFile(8, SECOND.computeEtag()));
    assertWrong(
        new Call.Read("/f"), new Result.FoundFile(8, FIRST.computeEtag()), SECOND.computeEtag());
  }

  @Test
  void rejectsTwoWinnersOfExclusiveCreate() {
    addConcurrent(new Call.Put("/f", FIRST, false));
    addSequential(new Call.Put("/f", SECOND, false), new Result.Rejected(ALREADY_EXISTS));
    assertWrong(new Call.Put("/f", SECOND, false), APPLIED, "ALREADY_EXISTS");
  }

  @Test
  void rejectsTwoWinnersOfConditionalWrite() {
    var put = new Call.ConditionalPut("/f", SECOND, FIRST.computeEtag());
    addFiles("/f");
    addConcurrent(put);
    addSequential(put, new Result.Rejected(PRECONDITION_FAILED));
    assertWrong(put, APPLIED, "PRECONDITION_FAILED");
  }

  @Test
  void rejectsFailedConditionWithCurrentEtag() {
    addFiles("/f");
    assertWrong(
        new Call.ConditionalPut("/f", SECOND, FIRST.computeEtag()),
        new Result.Rejected(PRECONDITION_FAILED),
        "expected Applied");
  }

  @Test
  void rejectsPartialBatch() {
    addFiles("/a", "/b");
    addConcurrent(
        new Call.AtomicBatch(
            List.of(new Call.Rename("/a", "/c", false), new Call.Rename("/b", "/d", false))));
    assertWrong(LIST_ALL, createListing("b", "c"), "unexpected entries");
  }

  @Test
  void rejectsDeleteOfNonEmptyDirectory() {
    addSequential(new Call.CreateDirectory("/d"), APPLIED);
    addFiles("/d/f");
    assertWrong(new Call.Delete("/d", false), APPLIED, "DIRECTORY_NOT_EMPTY");
  }

  @Test
  void rejectsCreateUnderRenamedDirectory() {
    startDirectoryRename();
    addSequential(new Call.Lookup("/d"), new Result.FoundDirectory());
    assertWrong(new Call.Put("/s/3", FIRST, false), APPLIED, "NOT_FOUND");
  }

  @Test
  void rejectsEffectOfRefusedMutation() {
    addSequential(new Call.Put("/f", FIRST, false), new Result.Refused(UNAVAILABLE));
    assertWrong(LIST_ALL, createListing("f"), "unexpected entries [f:8]");
  }

  @Test
  void allowsUnknownOutcomeToApplyLateButOnlyOnce() {
    addSequential(new Call.Put("/f", FIRST, false), new Result.Unknown());
    addSequential(LIST_ALL, createListing());
    addSequential(LIST_ALL, createListing("f"));
    addSequential(new Call.Delete("/f", false), APPLIED);
    assertWrong(LIST_ALL, createListing("f"), "unexpected entries [f:8]");
  }

  @Test
  void reportsStepLimitAsInconclusive() {
    for (int i = 0; i < 30; i++) {
      addSequential(new Call.CreateDirectory("/d" + i), new Result.Unknown());
    }
    addSequential(LIST_ALL, createListing("other"));
    assertThat(LinearizabilityChecker.checkHistory(operations, 1000).map(Violation::kind))
        .contains(Violation.Kind.INCONCLUSIVE);
  }

  /** After the batch, each unknown put could apply again, and their subsets exceed the limit. */
  @Test
  void doesNotSearchUnknownAttemptsThatWereRepeated() {
    addSequential(new Call.CreateDirectory("/s"), APPLIED);
    List<Call.Mutation> renames = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      addSequential(new Call.Put("/s/" + i, FIRST, false), new Result.Unknown());
      addFiles("/s/" + i);
      renames.add(new Call.Rename("/s/" + i, "/" + i, false));
    }
    addSequential(new Call.AtomicBatch(renames), APPLIED);
    addSequential(new Call.Delete("/0", false), new Result.Unknown());
    addSequential(new Call.Delete("/0", false), ABSENT);
    addSequential(new Call.ListDirectory("/s", false), createListing());
    assertThat(LinearizabilityChecker.checkHistory(operations, 1000)).isEmpty();
  }

  @Test
  void allowsRepeatedAttemptToApplyAfterItsRepetitionButOnlyOnce() {
    addSequential(new Call.Put("/f", FIRST, false), new Result.Unknown());
    addFiles("/f");
    addSequential(new Call.Delete("/f", false), APPLIED);
    addSequential(new Call.Delete("/f", false), APPLIED);
    assertWrong(new Call.Delete("/f", false), APPLIED, "NOT_FOUND");
  }

  private void startDirectoryRename() {
    addSequential(new Call.CreateDirectory("/s"), APPLIED);
    addFiles("/s/1", "/s/2");
    addConcurrent(new Call.Rename("/s", "/d", false));
  }

  private void addFiles(String... paths) {
    for (String path : paths) {
      addSequential(new Call.Put(path, FIRST, false), APPLIED);
    }
  }

  private void addSequential(Call call, Result result) {
    nowNanos += 2;
    operations.add(new Operation(0, nowNanos, nowNanos + 1, call, result));
  }

  /** Adds a mutation that is acknowledged after every later operation. */
  private void addConcurrent(Call.Mutation mutation) {
    nowNanos += 2;
    operations.add(new Operation(1, nowNanos, 1000, mutation, APPLIED));
  }

  private static Result createListing(String... names) {
    return new Result.Listed(
        Arrays.stream(names)
            .map(name -> new ListedEntry(name, name.endsWith("/") ? 0 : 8))
            .toList());
  }

  private void assertWrong(Call call, Result result, String expectedMessage) {
    assertValid();
    addSequential(call, result);
    assertViolation(expectedMessage);
  }

  private void assertValid() {
    assertThat(LinearizabilityChecker.checkHistory(operations)).isEmpty();
  }

  private void assertViolation(String expectedMessage) {
    Violation violation = LinearizabilityChecker.checkHistory(operations).orElseThrow();
    assertThat(violation.kind()).isEqualTo(Violation.Kind.NOT_LINEARIZABLE);
    assertThat(violation.message()).contains(expectedMessage);
  }
}
