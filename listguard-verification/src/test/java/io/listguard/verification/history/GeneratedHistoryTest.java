package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

class GeneratedHistoryTest {
  @Property(tries = 50, seed = "1")
  void acceptsSequentialExecutionWithWidenedIntervals(@ForAll long seed) {
    List<Operation> operations =
        generateHistory(new SplittableRandom(seed), 1000, 200, new RandomCalls("/")::generateCall);
    assertThat(LinearizabilityChecker.checkHistory(operations)).isEmpty();
  }

  @Property(tries = 2000, seed = "2")
  void agreesWithExhaustiveSearchAfterOneOperationIsMoved(@ForAll long seed) {
    compareWithExhaustiveSearch(seed, 10, 8, new RandomCalls("/")::generateCall);
  }

  @Property(tries = 5000, seed = "3")
  void agreesWithExhaustiveSearchOnRepeatedCallsAndLengths(@ForAll long seed) {
    compareWithExhaustiveSearch(seed, 8, 4, GeneratedHistoryTest::generateContendedCall);
  }

  @Property(tries = 3000, seed = "4")
  void agreesWithExhaustiveSearchOnConditionalWritesAndBatches(@ForAll long seed) {
    compareWithExhaustiveSearch(seed, 8, 4, GeneratedHistoryTest::generateConditionalOrBatchCall);
  }

  private static Call generateConditionalOrBatchCall(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0, 1, 2 ->
          new Call.ConditionalPut(
              "/a", generateContent(random), generateContent(random).computeEtag());
      case 3 ->
          new Call.AtomicBatch(
              List.of(new Call.Delete("/a", false), new Call.Rename("/b", "/a", false)));
      default -> generateContendedCall(random);
    };
  }

  private static Content generateContent(RandomGenerator random) {
    return new Content(random.nextInt(2), random.nextInt(5));
  }

  private static Call generateContendedCall(RandomGenerator random) {
    return switch (random.nextInt(9)) {
      case 0, 1, 2 -> new Call.Put("/a", generateContent(random), true);
      case 3, 4 -> new Call.Delete("/a", false);
      case 5 -> new Call.Rename("/a", "/b", true);
      case 6 -> new Call.Read("/a");
      default -> new Call.ListDirectory("/", false);
    };
  }

  private static void compareWithExhaustiveSearch(
      long seed,
      int operationCount,
      int unknownInterval,
      Function<RandomGenerator, Call> callGenerator) {
    var random = new SplittableRandom(seed);
    List<Operation> operations =
        generateHistory(random, operationCount, unknownInterval, callGenerator);
    Operation moved = operations.remove(random.nextInt(operations.size()));
    long startNanos = random.nextLong(-100, 200);
    operations.add(new Operation(0, startNanos, startNanos + 1, moved.call(), moved.result()));

    boolean expected = hasValidOrder(operations, new ModelTree());

    assertThat(LinearizabilityChecker.checkHistory(operations).isEmpty()).isEqualTo(expected);
    Statistics.collect(expected);
    Statistics.coverage(coverage -> coverage.check(false).percentage(share -> share > 5));
  }

  /** About six calls overlap, and one in {@code unknownInterval} loses its result. */
  private static List<Operation> generateHistory(
      SplittableRandom random,
      int operationCount,
      int unknownInterval,
      Function<RandomGenerator, Call> callGenerator) {
    var model = new NamespaceModel(new ModelTree());
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < operationCount; i++) {
      Call call = callGenerator.apply(random);
      Result result = new Result.Unknown();
      if (random.nextInt(unknownInterval) != 0) {
        result = model.executeCall(call);
      } else if (random.nextBoolean()) {
        model.executeCall(call);
      }
      long nanos = i * 10L;
      operations.add(
          new Operation(i, nanos - random.nextInt(60), nanos + random.nextInt(60), call, result));
    }
    return operations;
  }

  /** Tries every order, without memoization, digests or the early ordering of queries. */
  private static boolean hasValidOrder(List<Operation> remaining, ModelTree tree) {
    List<Operation> answered = remaining.stream().filter(o -> o.result().isAnswer()).toList();
    var model = new NamespaceModel(tree);
    for (Operation next : remaining) {
      if (answered.stream().anyMatch(other -> other.endNanos() < next.startNanos())) {
        continue;
      }
      int savepoint = tree.getSavepoint();
      boolean matches =
          next.result() instanceof Result.Rejected rejected
              ? model.findErrors(next.call()).contains(rejected.code())
              : model.executeCall(next.call()).equals(next.result()) || !next.result().isAnswer();
      if (matches
          && hasValidOrder(remaining.stream().filter(o -> !o.equals(next)).toList(), tree)) {
        return true;
      }
      tree.rollBackTo(savepoint);
    }
    return answered.isEmpty();
  }
}
