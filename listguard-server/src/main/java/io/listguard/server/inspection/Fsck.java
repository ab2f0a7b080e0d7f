package io.listguard.server.inspection;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.listguard.common.Units;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.CheckResult;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.format.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The calling side of a consistency check: it walks a subtree page by page, and keeps only the
 * findings that a second check repeats after the store has settled. It blocks.
 */
public final class Fsck {
  /** The cluster as the caller reaches it. */
  public interface Connection {
    OverlayResponse sendRequest(OverlayRequest request) throws IOException;
  }

  /**
   * The confirmed findings.
   *
   * @param findings whether each was repaired
   * @param unconfirmedFindings those whose file was renamed before each of their second checks
   * @param backlog has the problems that the reconciler has found by itself
   */
  public record Report(
      long entryCount,
      Map<Finding, Boolean> findings,
      List<Finding> unconfirmedFindings,
      Backlog backlog) {
    public long countRemainingFaults() {
      return Collections.frequency(findings.values(), false) + backlog.getProblemCount();
    }
  }

  private static final int PAGES_PER_PROGRESS_REPORT = 200;

  /** Each round waits for a lag bound, and a client can rename a file in every one. */
  private static final int MAX_CONFIRMATION_ROUNDS = 3;

  /** The directories that only the store has may be the whole bucket. */
  private static final int MAX_STORE_ONLY_PAGES = 2000;

  private final Connection connection;
  private final Consumer<Duration> sleeper;
  private final Consumer<String> progress;

  public Fsck(Connection connection, Consumer<Duration> sleeper, Consumer<String> progress) {
    this.connection = connection;
    this.sleeper = sleeper;
    this.progress = progress;
  }

  public Report checkSubtree(String path, boolean repair) throws IOException {
    var walk = new Walk(path, getBacklog(path).getPendingCount() == 0, MAX_STORE_ONLY_PAGES);
    walk.checkPages(/* skipsEntries= */ false);
    // A rename can move an entry from the unvisited part of the subtree to the visited part.
    walk.checkPages(/* skipsEntries= */ false);
    walk.reportSkippedDirectories();
    Map<Finding, Boolean> findings = new LinkedHashMap<>();
    for (int round = 0; round < MAX_CONFIRMATION_ROUNDS && !walk.suspectPages.isEmpty(); round++) {
      findings.putAll(confirmFindings(path, walk.suspectPages, repair, /* skipsEntries= */ false));
      walk.findRenamedSuspects(findings.keySet());
    }
    return new Report(walk.entryCount, findings, walk.streamSuspects().toList(), getBacklog(path));
  }

  /** Returns the confirmed findings of keys at and under {@code path} that no listing shows. */
  public Set<Finding> findHiddenKeys(String path) throws IOException {
    var walk = new Walk(path, /* idle= */ false, /* maxStoreOnlyPages= */ Long.MAX_VALUE);
    walk.checkPages(/* skipsEntries= */ true);
    return confirmFindings(path, walk.suspectPages, /* repair= */ false, /* skipsEntries= */ true)
        .keySet();
  }

  /** The first check of each page of a subtree. */
  private final class Walk {
    private final String path;
    private final boolean idle;
    private final long maxStoreOnlyPages;
    private final Map<CheckRequest, CheckResult> suspectPages = new LinkedHashMap<>();
    private final Set<Long> checkedIds = new HashSet<>();
    private long startTimestamp;
    private long entryCount;
    private long pageCount;
    private long storeOnlyPageCount;

    Walk(String path, boolean idle, long maxStoreOnlyPages) {
      this.path = path;
      this.idle = idle;
      this.maxStoreOnlyPages = maxStoreOnlyPages;
    }

    /**
     * Of a directory that an earlier call has visited, checks the entries written since the start.
     * Each call but the first reads the entries at one timestamp, so that no rename can hide one.
     */
    void checkPages(boolean skipsEntries) throws IOException {
      Deque<CheckRequest> pendingPages =
          new ArrayDeque<>(List.of(CheckRequest.newBuilder().setPath(path).build()));
      Set<Long> visitedIds = new HashSet<>();
      Set<Long> incompleteIds = new HashSet<>();
      boolean readsSnapshot = startTimestamp != 0;
      long snapshotTimestamp = 0;
      while (!pendingPages.isEmpty()) {
        CheckRequest page = pendingPages.pop();
        boolean checked = checkedIds.contains(page.getDirectoryId());
        boolean firstPage = !page.getStorePage() && page.getCursor().isEmpty();
        if ((firstPage && !visitedIds.add(page.getDirectoryId()))
            || (checked && page.getStorePage())
            || (page.getStoreOnly() && ++storeOnlyPageCount > maxStoreOnlyPages)) {
          continue;
        }
        page = page.toBuilder().setChangedSince(checked ? startTimestamp : 0).build();
        CheckResult result =
            checkPage(
                page.toBuilder()
                    .setIdle(idle)
                    .setSkipsEntries(skipsEntries)
                    .setSnapshotTimestamp(snapshotTimestamp));
        startTimestamp = startTimestamp == 0 ? result.getTimestamp() : startTimestamp;
        if (readsSnapshot && snapshotTimestamp == 0) {
          snapshotTimestamp = result.getTimestamp();
        }
        // The directory has left the subtree, and may return.
        if (!page.getStorePage() && result.getNextRequestsCount() == 0) {
          incompleteIds.add(page.getDirectoryId());
        }
        result.getNextRequestsList().forEach(pendingPages::push);
        entryCount += checked ? 0 : result.getEntryCount();
        if (result.getFindingsCount() > 0) {
          suspectPages.put(page, result);
        }
        if (++pageCount % PAGES_PER_PROGRESS_REPORT == 0) {
          progress.accept("Checked " + entryCount + " entries");
        }
      }
      checkedIds.addAll(Sets.difference(visitedIds, incompleteIds));
    }

    Stream<Finding> streamSuspects() {
      return suspectPages.values().stream().flatMap(result -> result.getFindingsList().stream());
    }

    /**
     * Replaces the suspect pages by those to which a rename has moved a file whose finding is not
     * {@code confirmed}.
     */
    void findRenamedSuspects(Set<Finding> confirmed) throws IOException {
      SetMultimap<String, Long> versionsByObjectKey = HashMultimap.create();
      // A rename queues the copy again.
      Predicate<Finding> survivesRename = finding -> finding.getKind() != Finding.Kind.STALLED_COPY;
      streamSuspects()
          .filter(survivesRename)
          .forEach(
              finding -> versionsByObjectKey.put(finding.getObjectKey(), finding.getVersion()));
      versionsByObjectKey.removeAll("");
      confirmed.forEach(finding -> versionsByObjectKey.removeAll(finding.getObjectKey()));
      suspectPages.clear();
      if (versionsByObjectKey.isEmpty()) {
        return;
      }

      checkPages(/* skipsEntries= */ false);
      Predicate<Finding> isRenamed =
          finding ->
              survivesRename.test(finding)
                  && versionsByObjectKey.containsKey(finding.getObjectKey())
                  && !versionsByObjectKey.containsEntry(
                      finding.getObjectKey(), finding.getVersion());
      suspectPages.replaceAll(
          (page, result) ->
              result.toBuilder()
                  .clearFindings()
                  .addAllFindings(result.getFindingsList().stream().filter(isRenamed).toList())
                  .build());
      suspectPages.values().removeIf(result -> result.getFindingsCount() == 0);
    }

    void reportSkippedDirectories() {
      if (storeOnlyPageCount > maxStoreOnlyPages) {
        progress.accept(
            "Skipped %d directories that only the store has, after %d pages of them. Import them, or check each by itself"
                .formatted(storeOnlyPageCount - maxStoreOnlyPages, maxStoreOnlyPages));
      }
    }
  }

  private Map<Finding, Boolean> confirmFindings(
      String path,
      Map<CheckRequest, CheckResult> suspectPages,
      boolean repair,
      boolean skipsEntries)
      throws IOException {
    if (suspectPages.isEmpty()) {
      return Map.of();
    }
    Duration delay =
        Duration.ofMillis(
            suspectPages.values().stream()
                .mapToLong(CheckResult::getRecheckDelayMillis)
                .max()
                .orElseThrow());
    progress.accept(
        "Checking "
            + suspectPages.size()
            + " pages again in "
            + Units.formatDuration(delay)
            + " to rule out lag");
    sleeper.accept(delay);
    boolean idle = getBacklog(path).getPendingCount() == 0;
    Map<Finding, Boolean> findings = new LinkedHashMap<>();
    for (Map.Entry<CheckRequest, CheckResult> suspect : suspectPages.entrySet()) {
      Map<Finding, Finding> unconfirmed = new HashMap<>();
      suspect
          .getValue()
          .getFindingsList()
          .forEach(finding -> unconfirmed.put(stripDirectory(finding), finding));
      Optional<CheckRequest> end = findNextPage(suspect.getValue());
      // Names that were added meanwhile move a finding to a later page.
      Optional<CheckRequest> page = Optional.of(suspect.getKey());
      while (page.isPresent() && !unconfirmed.isEmpty()) {
        CheckResult result =
            checkPage(
                page.get().toBuilder()
                    .setIdle(idle)
                    .setSkipsEntries(skipsEntries)
                    .addAllFindingsToRepair(repair ? unconfirmed.values() : List.of()));
        for (Finding finding : result.getFindingsList()) {
          // A hidden prefix is reported without its slash once its directory has been imported.
          if (unconfirmed.remove(stripDirectory(finding)) != null
              || unconfirmed.remove(finding.toBuilder().setPath(finding.getPath() + "/").build())
                  != null) {
            findings.put(finding, false);
          }
        }
        result.getRepairedList().forEach(finding -> findings.put(finding, true));
        page =
            end.isPresent()
                    && Rows.compareText(result.getLastKey(), suspect.getValue().getLastKey()) >= 0
                ? Optional.empty()
                : findNextPage(result);
      }
    }
    return findings;
  }

  /** Makes the finding of a slot independent of its directory's path, which a rename changes. */
  private static Finding stripDirectory(Finding finding) {
    return finding.getVersion() == 0
        ? finding
        : finding.toBuilder().setPath(ReconcilerKeys.getLastName(finding.getPath())).build();
  }

  /** Returns the page that follows that of {@code result}, in its directory and of its kind. */
  private static Optional<CheckRequest> findNextPage(CheckResult result) {
    return result.getNextRequestsList().stream()
        .filter(next -> !next.getCursor().isEmpty())
        .findFirst();
  }

  private Backlog getBacklog(String path) throws IOException {
    return connection
        .sendRequest(OverlayRequest.newBuilder().setGetBacklog(path).build())
        .getBacklog();
  }

  private CheckResult checkPage(CheckRequest.Builder page) throws IOException {
    return connection.sendRequest(OverlayRequest.newBuilder().setCheck(page).build()).getCheck();
  }
}
