package io.listguard.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import io.listguard.common.Futures;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.server.index.format.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Collects one page of a listing of snapshots, in key order. In a snapshot, a directory has a
 * marker only if it is empty.
 */
final class SnapshotWalk {
  private static final int MAX_ENTRY_COUNT = 8192;
  private static final int MAX_RANGE_SIZE = 2048;
  private static final int MIN_RANGE_SIZE = 32;
  private static final int PREFETCHED_DIRECTORY_COUNT = 32;

  /** A member, and the snapshot that has its children. */
  record Child(SnapshotView view, SnapshotView.Member member) {}

  private final ListRequest request;
  private final String startAfter;
  private final int maxEntryCount;
  private final int rangeSize;
  private final List<BlockEntry> entries = new ArrayList<>();
  private String lastKey = "";
  private boolean truncated;

  SnapshotWalk(ListRequest request, String startAfter) {
    this.request = request;
    this.startAfter = startAfter;
    maxEntryCount =
        request.getLimit() == 0 ? MAX_ENTRY_COUNT : Math.min(MAX_ENTRY_COUNT, request.getLimit());
    rangeSize = Ints.constrainToRange(maxEntryCount + 1, MIN_RANGE_SIZE, MAX_RANGE_SIZE);
  }

  List<BlockEntry> getEntries() {
    return entries;
  }

  /** Returns the key of the last entry if more follow. */
  Optional<String> findContinuationKey() {
    return truncated ? Optional.of(lastKey) : Optional.empty();
  }

  void addEntry(String key, Entry entry) {
    if (entries.size() == maxEntryCount) {
      truncated = true;
    } else {
      lastKey = key;
      entries.add(
          new BlockEntry(
              key.getBytes(UTF_8),
              entry.getFile().getLength(),
              entry.getModificationTimeMillis(),
              entry.getFile().getEtag().getBytes(UTF_8)));
    }
  }

  /** Lists the directory {@code listed}. */
  CompletableFuture<Void> listDirectory(Child listed) {
    var cursor = new Cursor(listed, "", request.getNamePrefix());
    return cursor
        .visitChildren()
        .thenRun(
            () -> {
              if (request.getMarkers()
                  && entries.isEmpty()
                  && startAfter.isEmpty()
                  && request.getNamePrefix().isEmpty()) {
                addEntry(DirectoryMarkers.OWN_KEY, listed.member().entry());
              }
            });
  }

  /** Lists a {@code .snapshot} directory. */
  CompletableFuture<Void> listSnapshots(List<Child> roots) {
    return visitInOrder(
        "",
        roots.stream()
            .filter(root -> root.member().name().startsWith(request.getNamePrefix()))
            .toList());
  }

  private CompletableFuture<Void> visitInOrder(String prefix, List<Child> children) {
    List<Child> sorted =
        children.stream()
            .filter(child -> isSelected(prefix + child.member().toKey()))
            .sorted(Comparator.comparing(child -> child.member().toKey(), Rows::compareText))
            .toList();
    Iterator<Child> remaining = sorted.iterator();
    Iterator<Child> unopened =
        Iterators.filter(
            sorted.iterator(),
            child -> request.getRecursive() && child.member().entry().hasDirectory());
    Queue<Cursor> opened = new ArrayDeque<>();
    return Futures.repeatWhile(
        () -> {
          if (truncated || !remaining.hasNext()) {
            return completedFuture(false);
          }
          SnapshotView.Member member = remaining.next().member();
          if (!request.getRecursive() || member.entry().hasFile()) {
            addEntry(prefix + member.toKey(), member.entry());
            return completedFuture(true);
          }
          int prefetchCount = Math.min(PREFETCHED_DIRECTORY_COUNT, maxEntryCount);
          while (opened.size() < prefetchCount && unopened.hasNext()) {
            Child next = unopened.next();
            opened.add(new Cursor(next, prefix + next.member().toKey(), ""));
          }
          return opened.remove().visitSubdirectory().thenApply(unused -> true);
        });
  }

  /** Returns whether the page may have {@code key}, or a key under it. */
  private boolean isSelected(String key) {
    return Rows.compareText(key, startAfter) > 0
        || (request.getRecursive() && key.endsWith("/") && startAfter.startsWith(key));
  }

  /** Reads one directory in ranges of names. Its first read starts at once. */
  private final class Cursor {
    private final Child directory;
    private final long directoryId;
    private final String prefix;
    private final String namePrefix;

    /** A directory's key can follow the keys of later names, so it may wait for the next range. */
    private final List<SnapshotView.Member> pending = new ArrayList<>();

    private CompletableFuture<SnapshotView.Range> nextRange;

    Cursor(Child directory, String prefix, String namePrefix) {
      this.directory = directory;
      this.prefix = prefix;
      this.namePrefix = namePrefix;
      directoryId = directory.member().entry().getDirectory().getDirectoryId();
      String rest = startAfter.startsWith(prefix) ? startAfter.substring(prefix.length()) : "";
      String start =
          Collections.max(
              List.of(
                  rest.contains("/") ? rest.substring(0, rest.indexOf('/') + 1) : rest, namePrefix),
              Rows::compareText);
      SnapshotView view = directory.view();
      nextRange =
          isAttemptDirectory()
              ? completedFuture(new SnapshotView.Range(List.of(), null))
              : view.readRange(directoryId, start, rangeSize)
                  .thenCombine(
                      view.readNames(directoryId, listEarlierNames(start)),
                      (range, earlier) ->
                          new SnapshotView.Range(
                              ImmutableList.copyOf(Iterables.concat(earlier, range.members())),
                              range.lastName()));
    }

    /** The files that a job has staged are listed in no snapshot either. */
    private boolean isAttemptDirectory() {
      return directory.member().name().startsWith("_")
          && JobDirectories.isAttemptDirectory(
              NamespacePath.parse(request.getPath() + "/" + prefix));
    }

    /** Returns the names up to {@code start} whose keys may not be below it. */
    private static List<String> listEarlierNames(String start) {
      return IntStream.rangeClosed(1, start.length())
          .filter(length -> length == start.length() || start.charAt(length) <= '/')
          .mapToObj(length -> start.substring(0, length))
          .filter(NamespacePath::isValidName)
          .toList();
    }

    CompletableFuture<Void> visitSubdirectory() {
      if (Rows.compareText(prefix, startAfter) <= 0) {
        return visitChildren();
      }
      if (!request.getMarkers()) {
        addEntry(prefix, directory.member().entry());
        return visitChildren();
      }
      int earlierCount = entries.size();
      return visitChildren()
          .thenRun(
              () -> {
                if (entries.size() == earlierCount) {
                  addEntry(prefix, directory.member().entry());
                }
              });
    }

    CompletableFuture<Void> visitChildren() {
      return Futures.repeatWhile(
          () -> truncated ? completedFuture(false) : nextRange.thenCompose(this::visitRange));
    }

    /** Returns whether another range follows. */
    private CompletableFuture<Boolean> visitRange(SnapshotView.Range range) {
      range.members().stream()
          .filter(member -> member.name().startsWith(namePrefix))
          .forEach(pending::add);
      String lastName = range.lastName();
      String bound = lastName != null && lastName.startsWith(namePrefix) ? lastName : null;
      Predicate<SnapshotView.Member> isDue =
          member -> bound == null || Rows.compareText(member.toKey(), bound) <= 0;
      List<Child> due =
          pending.stream()
              .filter(isDue)
              .map(member -> new Child(directory.view(), member))
              .toList();
      pending.removeIf(isDue);
      return visitInOrder(prefix, due)
          .thenApply(
              unused -> {
                if (bound == null || truncated) {
                  return false;
                }
                nextRange = directory.view().readRange(directoryId, bound, rangeSize);
                return true;
              });
    }
  }
}
