package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.index.common.Caller;
import io.listguard.server.namespace.FlatScanner;
import io.listguard.server.namespace.StoreTree;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads sibling directories by flat LIST requests, in runs, at most one run ahead of their visits.
 *
 * @param visitor gets each prefix with its tree, or with null if it needs a delimited listing
 */
record SiblingTrees(
    StoreView view,
    BooleanSupplier hasEnded,
    BiFunction<String, @Nullable StoreTree, CompletableFuture<Void>> visitor) {
  /** Visits {@code prefixes}, which end in a slash and ascend, until {@code hasEnded}. */
  CompletableFuture<Void> visitPrefixes(List<String> prefixes) {
    return prefixes.size() > 1 && prefixes.stream().allMatch(FlatScanner::canScan)
        ? visitRuns(prefixes, /* previousRun= */ completedFuture(null))
        : visitUnread(prefixes);
  }

  private CompletableFuture<Void> visitRuns(
      List<String> prefixes, CompletableFuture<Void> previousRun) {
    if (prefixes.isEmpty() || hasEnded.getAsBoolean()) {
      return previousRun;
    }
    return view.createFlatScanner(Caller.NONE)
        .scanRun(prefixes, ObjectStore.MAX_KEYS_PER_REQUEST)
        .thenCompose(
            result -> {
              if (result.trees().isEmpty()) {
                // The siblings of a large directory are usually large too.
                return CompletableFuture.allOf(previousRun, visitUnread(prefixes));
              }
              List<CompletableFuture<Void>> visits = new ArrayList<>();
              result
                  .trees()
                  .forEach(
                      tree ->
                          visits.add(
                              visitor.apply(prefixes.get(visits.size()), tree.orElse(null))));
              return previousRun.thenCompose(
                  unused ->
                      visitRuns(
                          prefixes.subList(visits.size(), prefixes.size()),
                          Futures.runAll(visits, visit -> visit)));
            });
  }

  private CompletableFuture<Void> visitUnread(List<String> prefixes) {
    return Futures.runAll(prefixes, prefix -> visitor.apply(prefix, null));
  }
}
