package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.CheckResult;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.server.bucket.read.HiddenObjectFinder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The part of a page's check that finds keys which are hidden whatever the directory's slots hold.
 */
record StoreKeyCheck(
    StoreProbe probe,
    StoreFilter filter,
    HiddenObjectFinder finder,
    CheckRequest request,
    CheckResult.Builder result) {
  /** Returns a request for the first page of the same directory. */
  CheckRequest.Builder createNextRequest() {
    return request.toBuilder()
        .clearStorePage()
        .clearCursor()
        .clearIdle()
        .clearSnapshotTimestamp()
        .clearSkipsEntries()
        .clearFindingsToRepair();
  }

  /** Checks the keys of {@code root} itself, and adds the request for its first page. */
  CompletableFuture<Void> checkRoot(NamespacePath root, Location location) {
    if (location instanceof Location.Directory found) {
      result.addNextRequests(createNextRequest().setDirectoryId(found.directory().getId()));
    } else if (location instanceof Location.Unindexed) {
      result.addNextRequests(createNextRequest().setStorePage(true).setStoreOnly(true));
    }
    return addFindings(
        completedFuture(root.isRoot() ? List.of() : List.of(root.toKey(), root.toPrefix())));
  }

  /** Lists the request's page of {@code prefix}, and adds the request for the next one. */
  CompletableFuture<ListPage> listPage(String prefix) {
    if (!StoreProbe.isWithinKeyLimit(prefix)) {
      return completedFuture(new ListPage(List.of(), List.of(), null));
    }
    return probe
        .listPage(
            ListRequest.ofDirectory(prefix)
                .withContinuationToken(
                    request.getStorePage() ? Strings.emptyToNull(request.getCursor()) : null))
        .thenApply(
            page -> {
              String token = page.nextContinuationToken();
              if (token != null) {
                result
                    .setLastKey(StoreProbe.getLastKey(page))
                    .addNextRequests(createNextRequest().setStorePage(true).setCursor(token));
              }
              return page;
            });
  }

  CompletableFuture<Void> checkStoreOnlyPage(String prefix) {
    return listPage(prefix)
        .thenCompose(
            page -> {
              Maps.filterValues(StoreView.getChildren(prefix, page), Entry::hasDirectory)
                  .keySet()
                  .forEach(this::addStoreOnlyDirectory);
              return addFindings(
                  findFilteredKeys(page)
                      .thenApply(
                          filtered ->
                              Iterables.concat(
                                  filtered, ListedKeyBuffer.findHiddenKeyCandidates(page))));
            });
  }

  void addStoreOnlyDirectory(String name) {
    result.addNextRequests(
        createNextRequest().addStoreOnlyNames(name).setStorePage(true).setStoreOnly(true));
  }

  /**
   * Checks the keys of an indexed directory that have no name, or that a retained tombstone hides.
   */
  CompletableFuture<Void> checkUnshownKeys(ListPage page, boolean merged) {
    List<String> invalidKeys =
        ListedKeyBuffer.findHiddenKeyCandidates(page).stream()
            .filter(key -> !ListedKeyBuffer.isPath(key))
            .toList();
    return addFindings(
        (merged ? findFilteredKeys(page) : completedFuture(Set.<String>of()))
            .thenApply(filtered -> Iterables.concat(filtered, invalidKeys)));
  }

  private CompletableFuture<Set<String>> findFilteredKeys(ListPage page) {
    return filter
        .withModes()
        .filterPage(page, StoreRecords.NO_CUTOFF, /* since= */ 0)
        .thenApply(
            visible ->
                Sets.difference(
                    page.streamKeys().collect(ImmutableSet.toImmutableSet()),
                    visible.streamKeys().collect(Collectors.toSet())));
  }

  CompletableFuture<Void> addFindings(CompletableFuture<Iterable<String>> suspects) {
    return suspects
        .thenCompose(keys -> finder.expandInvalidPrefixes(ImmutableSet.copyOf(keys)))
        .thenCompose(keys -> finder.findHidden(keys, key -> true))
        .thenAccept(
            hidden -> {
              // The check of a tombstone's slot may have reported its name.
              Set<String> reportedKeys =
                  result.getFindingsList().stream()
                      .flatMap(
                          finding ->
                              ReconcilerKeys.getKeyForms(finding.getPath().substring(1)).stream())
                      .collect(Collectors.toSet());
              for (HiddenObject object : hidden) {
                probe.listedKeyBuffer().addHiddenKeyCandidate(object.getKey());
                if (!reportedKeys.contains(object.getKey())) {
                  result
                      .addFindingsBuilder()
                      .setKind(object.getKind())
                      .setPath("/" + object.getKey());
                }
              }
            });
  }
}
