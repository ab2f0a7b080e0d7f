package io.listguard.verification.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Searches for a total order of a history's operations that respects real time and in which {@link
 * NamespaceModel} gives every recorded answer. A listing and a directory rename are one step each,
 * so such an order also proves snapshot listings, exactly one name, no reappearance, at-most-once
 * retries and correct bytes.
 *
 * <p>The search is depth-first and memoized on the model state and the set of ordered operations.
 * It branches only on mutations: an operation that changes nothing is ordered as soon as the model
 * agrees with it. Its cost is exponential only in the number of concurrent mutations, where one
 * with an unknown outcome stays concurrent for the rest of the history. A hash collision can prune
 * a valid order, but cannot make a wrong history pass.
 */
public final class LinearizabilityChecker {
  /** Bounds the search to about 300 MB of memoized states. */
  private static final long DEFAULT_STEP_LIMIT = 5_000_000;

  private static final int MAX_REPORTED_ENTRIES = 10;

  /**
   * @param deadlineNanos the latest time at which {@code operation} can take effect
   * @param hash a random value that stands for {@code operation} in {@code orderedSetHash}
   */
  private record Step(
      int index, Operation operation, long deadlineNanos, long hash, long listingDigest) {
    boolean changesState() {
      return operation.result() instanceof Result.Applied || !operation.result().isAnswer();
    }
  }

  private record Choice(Step step, int savepoint, Iterator<Step> alternatives) {}

  private final ModelTree tree = new ModelTree();
  private final NamespaceModel model = new NamespaceModel(tree);
  private final List<Step> steps = new ArrayList<>();
  private final BitSet ordered = new BitSet();
  private final Deque<Choice> choices = new ArrayDeque<>();
  private final Set<Long> visitedStates = new HashSet<>();
  private long orderedSetHash;
  private int unorderedAnswerCount;
  private long latestFailureNanos = Long.MIN_VALUE;
  private String latestFailure = "";

  private LinearizabilityChecker(List<Operation> operations) {
    var random = new SplittableRandom(0);
    operations.stream()
        .filter(LinearizabilityChecker::isRelevant)
        .sorted(Comparator.comparingLong(Operation::startNanos))
        .forEachOrdered(operation -> addStep(operation, random.nextLong()));
  }

  /** Checks a history that starts with an empty namespace. */
  public static Optional<Violation> checkHistory(List<Operation> operations) {
    return checkHistory(operations, DEFAULT_STEP_LIMIT);
  }

  /** Reports {@code INCONCLUSIVE} after visiting {@code stepLimit} states. */
  public static Optional<Violation> checkHistory(List<Operation> operations, long stepLimit) {
    return new LinearizabilityChecker(operations).searchOrder(stepLimit);
  }

  private static boolean isRelevant(Operation operation) {
    return operation.result().isAnswer()
        || (operation.result() instanceof Result.Unknown
            && operation.call() instanceof Call.Mutation);
  }

  private void addStep(Operation operation, long hash) {
    long listingDigest = 0;
    if (operation.result() instanceof Result.Listed listed) {
      String directoryKey = NamespaceModel.toDirectoryKey(operation.call().path());
      for (ListedEntry entry : listed.entries()) {
        listingDigest += ModelTree.hashEntry(directoryKey + entry.name(), entry.length());
      }
    }
    boolean answered = operation.result().isAnswer();
    long deadlineNanos = answered ? operation.endNanos() : Long.MAX_VALUE;
    steps.add(new Step(steps.size(), operation, deadlineNanos, hash, listingDigest));
    unorderedAnswerCount += answered ? 1 : 0;
  }

  private Optional<Violation> searchOrder(long stepLimit) {
    Iterator<Step> candidates = findCandidates();
    while (unorderedAnswerCount > 0) {
      if (visitedStates.size() > stepLimit) {
        return Optional.of(
            new Violation(
                Violation.Kind.INCONCLUSIVE,
                "No order found within the step limit of " + stepLimit + ". " + latestFailure));
      }
      if (candidates.hasNext()) {
        if (tryStep(candidates.next(), candidates)) {
          candidates = findCandidates();
        }
        continue;
      }
      recordFailure();
      if (choices.isEmpty()) {
        return Optional.of(new Violation(Violation.Kind.NOT_LINEARIZABLE, latestFailure));
      }
      Choice choice = choices.pop();
      tree.rollBackTo(choice.savepoint());
      toggleOrdered(choice.step());
      candidates = choice.alternatives();
    }
    return Optional.empty();
  }

  private boolean tryStep(Step step, Iterator<Step> alternatives) {
    int savepoint = tree.getSavepoint();
    if (step.changesState()) {
      boolean applied = model.executeCall(step.operation().call()) instanceof Result.Applied;
      if (!applied || !visitedStates.add(tree.getStateHash() ^ orderedSetHash ^ step.hash())) {
        tree.rollBackTo(savepoint);
        return false;
      }
    }
    toggleOrdered(step);
    choices.push(new Choice(step, savepoint, alternatives));
    return true;
  }

  private void toggleOrdered(Step step) {
    ordered.flip(step.index());
    orderedSetHash ^= step.hash();
    if (step.operation().result().isAnswer()) {
      unorderedAnswerCount += ordered.get(step.index()) ? -1 : 1;
    }
  }

  private Iterator<Step> findCandidates() {
    List<Step> enabled = findEnabledSteps();
    for (Step step : enabled) {
      if (!step.changesState() && matchesModel(step)) {
        return List.of(step).iterator();
      }
    }
    enabled.removeIf(step -> !step.changesState());
    return enabled.iterator();
  }

  /** Returns the unordered steps that no unordered step precedes, earliest deadline first. */
  private List<Step> findEnabledSteps() {
    List<Step> enabled = new ArrayList<>();
    long earliestDeadline = Long.MAX_VALUE;
    for (int i = ordered.nextClearBit(0); i < steps.size(); i = ordered.nextClearBit(i + 1)) {
      Step step = steps.get(i);
      if (step.operation().startNanos() > earliestDeadline) {
        break;
      }
      earliestDeadline = Math.min(earliestDeadline, step.deadlineNanos());
      enabled.add(step);
    }
    enabled.sort(Comparator.comparingLong(Step::deadlineNanos));
    return enabled;
  }

  private boolean matchesModel(Step step) {
    Call call = step.operation().call();
    Result result = step.operation().result();
    if (result instanceof Result.Rejected rejected) {
      return model.findErrors(call).contains(rejected.code());
    }
    if (call instanceof Call.ListDirectory list
        && step.listingDigest()
            != tree.getListingDigest(
                NamespaceModel.toDirectoryKey(list.path()), list.recursive())) {
      return false;
    }
    return model.executeCall(call).equals(result);
  }

  /** Describes the latest answer at which the search has had to backtrack. */
  private void recordFailure() {
    Operation operation = findEnabledSteps().get(0).operation();
    if (operation.endNanos() <= latestFailureNanos) {
      return;
    }
    int savepoint = tree.getSavepoint();
    Result expected = model.executeCall(operation.call());
    tree.rollBackTo(savepoint);
    latestFailureNanos = operation.endNanos();
    latestFailure =
        "No order explains %s of client %d at %d..%d: %s"
            .formatted(
                operation.call(),
                operation.clientId(),
                operation.startNanos(),
                operation.endNanos(),
                describeDifference(expected, operation.result()));
  }

  private static String describeDifference(Result expected, Result actual) {
    if (!(expected instanceof Result.Listed expectedListing
        && actual instanceof Result.Listed actualListing)) {
      return "expected " + summarizeResult(expected) + ", got " + summarizeResult(actual);
    }
    Set<ListedEntry> expectedEntries = new LinkedHashSet<>(expectedListing.entries());
    Set<ListedEntry> actualEntries = new LinkedHashSet<>(actualListing.entries());
    if (expectedEntries.equals(actualEntries)) {
      return "entries are repeated or out of order";
    }
    return "unexpected entries %s, missing entries %s"
        .formatted(
            Iterables.limit(Sets.difference(actualEntries, expectedEntries), MAX_REPORTED_ENTRIES),
            Iterables.limit(Sets.difference(expectedEntries, actualEntries), MAX_REPORTED_ENTRIES));
  }

  private static String summarizeResult(Result result) {
    return result instanceof Result.Listed listed
        ? "a listing of " + listed.entries().size() + " entries"
        : result.toString();
  }
}
