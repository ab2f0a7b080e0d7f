package io.listguard.server.index.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.proto.Commit;
import io.listguard.server.index.proto.PathCheck;
import io.listguard.server.index.proto.RowUpdate;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class GroupCommitterTest {
  private static final Duration MAX_DELAY = Duration.ofMillis(10);

  private record Member(Update update, Commit commit) {}

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final List<Member> sent = new ArrayList<>();
  private Function<Update, CompletableFuture<Long>> responder = update -> new CompletableFuture<>();
  private final GroupCommitter committer =
      new GroupCommitter(
          world,
          /* undelayedCommitCount= */ 1,
          MAX_DELAY,
          (updates, commit, isGroup) -> {
            sent.add(new Member(updates.get(0), commit.build()));
            return responder.apply(updates.get(0));
          });

  /** The first commit is sent at once and never ends, so the later ones wait for the timer. */
  @BeforeEach
  void startStalledCommit() {
    assertThat(commitMember(putRow("stalled"))).isNotDone();
    assertThat(sent).hasSize(1);
    sent.clear();
    responder = update -> CompletableFuture.completedFuture(7L);
  }

  private CompletableFuture<Long> commitMember(Member member) {
    return committer.commit(Map.of(0, member.update), member.commit.toBuilder());
  }

  private List<CompletableFuture<Long>> commitAll(Stream<Member> members) {
    List<CompletableFuture<Long>> results = members.map(this::commitMember).toList();
    world.runFor(MAX_DELAY.multipliedBy(2));
    return results;
  }

  private static Member updateRow(String key, RowUpdate.Builder row) {
    return new Member(
        Update.newBuilder().addRows(row.setKey(ByteString.copyFromUtf8(key))).build(),
        Commit.getDefaultInstance());
  }

  private static Member putRow(String key) {
    return updateRow(key, RowUpdate.newBuilder().setValue(ByteString.EMPTY));
  }

  private static Member putRowIfAbsent(String key) {
    return updateRow(key, RowUpdate.newBuilder().setValueIfAbsent(ByteString.EMPTY));
  }

  private static Member updateShard(ShardUpdate.Builder shard) {
    return new Member(
        Update.newBuilder().addShards(shard.setDirectoryId(5)).build(),
        Commit.getDefaultInstance());
  }

  private static Member checkSlot(String name) {
    return updateShard(
        ShardUpdate.newBuilder()
            .addSlots(SlotUpdate.newBuilder().setName(name).setExpectNoEntry(true)));
  }

  private static Member moveDirectory(long id) {
    return new Member(
        Update.getDefaultInstance(), Commit.newBuilder().addMovedDirectoryIds(id).build());
  }

  private static Member checkPath(long id) {
    return new Member(
        Update.getDefaultInstance(),
        Commit.newBuilder().addPathChecks(PathCheck.newBuilder().addDirectoryIds(id)).build());
  }

  private static Stream<Member> putRows(int count) {
    return IntStream.range(0, count).mapToObj(number -> putRow("row-" + number));
  }

  @Test
  void independentMembersShareOneCommit() {
    List<CompletableFuture<Long>> results =
        commitAll(
            Stream.of(
                putRow("a"),
                putRowIfAbsent("b"),
                putRowIfAbsent("b"),
                checkSlot("a"),
                checkSlot("b"),
                checkPath(1),
                checkPath(1),
                moveDirectory(2)));

    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(7L));
    assertThat(sent).hasSize(1);
    assertThat(sent.get(0).update.getRowsCount()).isEqualTo(3);
    assertThat(sent.get(0).update.getShardsCount()).isEqualTo(2);
    assertThat(sent.get(0).commit.getPathChecksCount()).isEqualTo(2);
    assertThat(sent.get(0).commit.getMovedDirectoryIdsList()).containsExactly(2L);
  }

  static Stream<Arguments> listOverlappingPairs() {
    return Stream.of(
            List.of(putRow("a"), putRow("a")),
            List.of(putRow("a"), putRowIfAbsent("a")),
            List.of(checkSlot("a"), checkSlot("a")),
            List.of(checkSlot("a"), updateShard(ShardUpdate.newBuilder().setUnchangedSince(1))),
            List.of(moveDirectory(1), checkPath(1)),
            List.of(moveDirectory(1), moveDirectory(1)))
        .flatMap(
            pair ->
                Stream.of(
                    Arguments.of(pair.get(0), pair.get(1)),
                    Arguments.of(pair.get(1), pair.get(0))));
  }

  @ParameterizedTest
  @MethodSource("listOverlappingPairs")
  void overlappingMembersCommitSeparately(Member first, Member second) {
    commitAll(Stream.of(first, second));

    assertThat(sent).containsExactly(first, second);
  }

  @Test
  void aConflictFailsOnlyItsMember() {
    RowUpdate conflicting = putRow("row-42").update.getRows(0);
    responder =
        update ->
            update.getRowsList().contains(conflicting)
                ? CompletableFuture.failedFuture(new ConflictException("A row has changed"))
                : CompletableFuture.completedFuture(7L);

    List<CompletableFuture<Long>> results = new ArrayList<>(commitAll(putRows(100)));

    assertThat(results.remove(42)).isCompletedExceptionally();
    assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(7L));
    assertThat(sent).hasSizeLessThan(20);
  }

  @Test
  void aGroupWithAnUnknownOutcomeIsNotSentAgain() {
    responder =
        update ->
            CompletableFuture.failedFuture(
                new RequestException(ErrorCode.OUTCOME_UNKNOWN, "No reply"));

    assertThat(commitAll(putRows(10)))
        .allSatisfy(result -> assertThat(result).isCompletedExceptionally());
    assertThat(sent).hasSize(1);
  }

  @Test
  void groupsGrowWhileCommitsAreSlow() {
    responder = update -> new CompletableFuture<>();

    putRows(1000)
        .forEach(
            member -> {
              assertThat(commitMember(member)).isNotDone();
              world.runFor(Duration.ofMillis(1));
            });

    assertThat(sent).hasSizeBetween(10, 20);
  }

  @Test
  void aGroupHasABoundedWeight() {
    assertThat(commitAll(putRows(5000)))
        .allSatisfy(result -> assertThat(result).isCompletedWithValue(7L));
    assertThat(sent)
        .extracting(group -> group.update.getRowsCount())
        .containsExactly(2048, 2048, 904);
  }
}
