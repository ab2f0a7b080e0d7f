package io.listguard.verification.scale;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code listguard demo}. */
@Command(
    name = "demo",
    description =
        "Run a small nightly cycle on a local cluster, and compare its readers with a direct reader of the store.",
    footer =
        "%nWith --set store.endpoint=URL --set store.bucket=NAME, it runs in that empty bucket, and leaves its objects there.")
public final class DemoCommand extends NightlyCommand {
  private static final Set<String> FIGURE_NAMES =
      Set.of("listings_per_second", "lookups_per_second", "opens_per_second", "creates_per_second");

  public DemoCommand() {
    profile = NightlyProfile.SMALL;
    awaitConverged = true;
  }

  @Override
  boolean supportsExternalStore() {
    return true;
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    if (hasExternalStore()) {
      JobParents.putExistingObjects(context);
    }
    super.runScenario(context);
  }

  @Override
  void reportFigures(ScenarioContext context, String prefix, Map<String, Number> figures) {
    super.reportFigures(context, prefix, Maps.filterKeys(figures, FIGURE_NAMES::contains));
  }

  @Override
  void reportAnomalies(
      ScenarioContext context, CommitProbe.Anomalies direct, CommitProbe.Anomalies guarded) {
    getOutput().println();
    printRow("The same jobs, read through", "the store", "ListGuard");
    printRow("listings checked", direct.listingCount, guarded.listingCount);
    printRow("wrong listings", direct.wrongListingCount, guarded.wrongListingCount);
    printRow("missing files", direct.missingFileCount, guarded.missingFileCount);
    printRow(
        "deleted files still listed",
        direct.removedFileListedCount,
        guarded.removedFileListedCount);
    printRow("reads of stale bytes", direct.staleReadCount, guarded.staleReadCount);
    getOutput().println();
  }

  private void printRow(String label, Object direct, Object guarded) {
    getOutput().printf("%-28s %10s %10s%n", label, direct, guarded);
  }
}
