package io.listguard.server.inspection;

import io.listguard.common.Units;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.CheckResult;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.index.format.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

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
   * @param backlog has the problems that the reconciler has found by itself
   */
  public record Report(long entryCount, Map<Finding, Boolean> findings, Backlog backlog) {
    public long countRemainingFaults() {
      return Collections.frequency(findings.values(), false) + backlog.getProblemCount();
    }
  }

  private static final int PAGES_PER_PROGRESS_REPORT = 200;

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
    boolean idle = getBacklog(path).getPendingCount() == 0;
    Deque<CheckRequest> pendingPages =
        new ArrayDeque<>(List.of(CheckRequest.newBuilder().setPath(path).build()));
    Map<CheckRequest, CheckResult> suspectPages = new LinkedHashMap<>();
    long entryCount = 0;
    long storeOnlyPageCount = 0;
    for (long pageCount = 1; !pendingPages.isEmpty(); pageCount++) {
      CheckRequest page = pendingPages.pop();
      if (page.getStoreOnly() && ++storeOnlyPageCount > MAX_STORE_ONLY_PAGES) {
        continue;
      }
      CheckResult result = checkPage(page.toBuilder().setIdle(idle));
      result.getNextRequestsList().forEach(pendingPages::push);
      entryCount += result.getEntryCount();
      if (result.getFindingsCount() > 0) {
        suspectPages.put(page, result);
      }
      if (pageCount % PAGES_PER_PROGRESS_REPORT == 0) {
        progress.accept("Checked " + entryCount + " entries");
      }
    }
    if (storeOnlyPageCount > MAX_STORE_ONLY_PAGES) {
      progress.accept(
          "Skipped %d directories that only the store has, after %d pages of them. Import them, or check each by itself"
              .formatted(storeOnlyPageCount - MAX_STORE_ONLY_PAGES, MAX_STORE_ONLY_PAGES));
    }
    Map<Finding, Boolean> findings =
        suspectPages.isEmpty() ? Map.of() : confirmFindings(path, suspectPages, repair);
    return new Report(entryCount, findings, getBacklog(path));
  }

  private Map<Finding, Boolean> confirmFindings(
      String path, Map<CheckRequest, CheckResult> suspectPages, boolean repair) throws IOException {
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
      Set<Finding> unconfirmed = new HashSet<>(suspect.getValue().getFindingsList());
      Optional<CheckRequest> end = findNextPage(suspect.getKey(), suspect.getValue());
      // Names that were added meanwhile move a finding to a later page.
      Optional<CheckRequest> page = Optional.of(suspect.getKey());
      while (page.isPresent() && !unconfirmed.isEmpty()) {
        CheckResult result =
            checkPage(
                page.get().toBuilder()
                    .setIdle(idle)
                    .addAllFindingsToRepair(repair ? unconfirmed : List.of()));
        for (Finding finding : result.getFindingsList()) {
          if (unconfirmed.remove(finding)) {
            findings.put(finding, false);
          }
        }
        result.getRepairedList().forEach(finding -> findings.put(finding, true));
        page =
            end.isPresent()
                    && Rows.compareText(result.getLastKey(), suspect.getValue().getLastKey()) >= 0
                ? Optional.empty()
                : findNextPage(page.get(), result);
      }
    }
    return findings;
  }

  /** Returns the page that follows {@code page} in the same directory and of the same kind. */
  private static Optional<CheckRequest> findNextPage(CheckRequest page, CheckResult result) {
    return result.getNextRequestsList().stream()
        .filter(next -> next.getPath().equals(page.getPath()) && !next.getCursor().isEmpty())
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
