package io.listguard.verification.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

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
 *
 * <p>Two reductions keep many concurrent writers of one path tractable, and lose no valid order. Of
 * several enabled mutations with the same call, only the one with the earliest deadline is tried,
 * because swapping it with a later one keeps an order valid. And no mutation may remove a file
 * version that an unordered query returned.
 */
public final class LinearizabilityChecker {
  /** Bounds the search to about 300 MB of memoized states. */
  private static final long DEFAULT_STEP_LIMIT = 5_000_000;

  private static final int MAX_REPORTED_ENTRIES = 10;

  /**
   * @param call the call of {@code operation} after {@link FileVersions#normalizeCall}
   * @param deadlineNanos the latest time at which {@code operation} can take effect
   * @param id for an answered operation, a random value that stands for it in {@code
   *     orderedSetHash}; otherwise its index in {@code orderedUnknowns}
   */
  private record Step(
      int index, Operation operation, Call call, long deadlineNanos, long id, long listingDigest) {
    boolean changesState() {
      return operation.result() instanceof Result.Applied || !operation.result().isAnswer();
    }
  }

  private record Choice(Step step, int savepoint, Iterator<Step> alternatives) {}

  private final ModelTree tree = new ModelTree();
  private final NamespaceModel model = new NamespaceModel(tree);
  private final FileVersions versions;
  private final List<Step> steps = new ArrayList<>();
  private final BitSet ordered = new BitSet();
  private final Deque<Choice> choices = new ArrayDeque<>();
  private final VisitedStates visitedStates = new VisitedStates();
  private BitSet orderedUnknowns = new BitSet();
  private int unknownCount;
  private long orderedSetHash;
  private int unorderedAnswerCount;
  private long latestFailureNanos = Long.MIN_VALUE;
  private String latestFailure = "";

  private LinearizabilityChecker(List<Operation> operations) {
    var random = new SplittableRandom(0);
    List<Operation> sorted =
        operations.stream()
            .filter(LinearizabilityChecker::isRelevant)
            .sorted(Comparator.comparingLong(Operation::startNanos))
            .toList();
    versions = new FileVersions(sorted);
    sorted.forEach(operation -> addStep(operation, random.nextLong()));
  }

  /** Checks a history that starts with an empty namespace. */
  public static Optional<Violation> checkHistory(List<Operation> operations) {
    return checkHistory(operations, DEFAULT_STEP_LIMIT);
  }

  /** Reports {@code INCONCLUSIVE} after visiting {@code stepLimit} states. */
  public static Optional<Violation> checkHistory(List<Operation> operations, long stepLimit) {
    List<Operation> reducedOperations = omitRepeatedAttempts(operations);
    if (reducedOperations.size() < operations.size()
        && new LinearizabilityChecker(reducedOperations).searchOrder(stepLimit / 10).isEmpty()) {
      return Optional.empty();
    }
    return new LinearizabilityChecker(operations).searchOrder(stepLimit);
  }

  /**
   * Omits each mutation with an unknown outcome that equals an applied one. It need never take
   * effect, so an order of the result is also an order of {@code operations}.
   */
  private static List<Operation> omitRepeatedAttempts(List<Operation> operations) {
    Set<Call> appliedCalls =
        operations.stream()
            .filter(operation -> operation.result() instanceof Result.Applied)
            .map(Operation::call)
            .collect(Collectors.toSet());
    return operations.stream()
        .filter(
            operation ->
                !(operation.result() instanceof Result.Unknown
                    && appliedCalls.contains(operation.call())))
        .toList();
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
    Call call = versions.normalizeCall(operation.call());
    steps.add(
        new Step(
            steps.size(),
            operation,
            call,
            deadlineNanos,
            answered ? hash : unknownCount++,
            listingDigest));
    unorderedAnswerCount += answered ? 1 : 0;
  }

  private Optional<Violation> searchOrder(long stepLimit) {
    Iterator<Step> candidates = findCandidates();
    while (unorderedAnswerCount > 0) {
      if (visitedStates.getVisitCount() > stepLimit) {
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
      boolean applied = model.executeCall(step.call()) instanceof Result.Applied;
      if (!applied || findReaderOfRemovedFile(savepoint).isPresent()) {
        tree.rollBackTo(savepoint);
        return false;
      }
    }
    toggleOrdered(step);
    if (step.changesState()
        && !visitedStates.addState(tree.getStateHash() ^ orderedSetHash, orderedUnknowns)) {
      toggleOrdered(step);
      tree.rollBackTo(savepoint);
      return false;
    }
    choices.push(new Choice(step, savepoint, alternatives));
    return true;
  }

  /** Finds an unordered query that returned a file version removed since {@code savepoint}. */
  private Optional<Step> findReaderOfRemovedFile(int savepoint) {
    for (Content removed : tree.findRemovedFiles(savepoint)) {
      Integer readerIndex = versions.getLastReaderIndex(removed);
      if (readerIndex != null && !ordered.get(readerIndex)) {
        return Optional.of(steps.get(readerIndex));
      }
    }
    return Optional.empty();
  }

  private void toggleOrdered(Step step) {
    ordered.flip(step.index());
    if (step.operation().result().isAnswer()) {
      orderedSetHash ^= step.id();
      unorderedAnswerCount += ordered.get(step.index()) ? -1 : 1;
    } else {
      orderedUnknowns = (BitSet) orderedUnknowns.clone();
      orderedUnknowns.flip((int) step.id());
    }
  }

  private Iterator<Step> findCandidates() {
    List<Step> enabled = findEnabledSteps();
    for (Step step : enabled) {
      if (!step.changesState() && matchesModel(step)) {
        return List.of(step).iterator();
      }
    }
    Map<Call, Step> mutations = new LinkedHashMap<>();
    for (Step step : enabled) {
      if (step.changesState()) {
        mutations.putIfAbsent(step.call(), step);
      }
    }
    return List.copyOf(mutations.values()).iterator();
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
        && list.startAfter().isEmpty()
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
    latestFailureNanos = operation.endNanos();
    Optional<Step> staleReader = findReaderOfRemovedFile(savepoint);
    if (staleReader.isPresent()) {
      operation = staleReader.get().operation();
      expected = model.executeCall(operation.call());
    }
    tree.rollBackTo(savepoint);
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
