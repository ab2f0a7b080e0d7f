package io.listguard.server.importer;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreView;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * Finds the bytes of renamed files that have not reached their new keys: a version at the old key
 * that the rename covers, or a fallback copy. It changes nothing.
 */
public record RenamedSources(RowFinder rowFinder, StoreProbe probe) {
  /**
   * Returns those of the renamed files {@code names} that have a fallback copy, and whose keys have
   * no version of theirs in {@code objects}.
   */
  public CompletableFuture<Set<String>> findPreservedNames(
      DirectoryView view, Collection<String> names, Map<String, ObjectSummary> objects) {
    return findFallbackCopies(
            view,
            Collections2.filter(
                names,
                name -> {
                  Slot slot = view.getSlot(name);
                  ObjectSummary object = objects.get(slot.getEntry().getFile().getObjectKey());
                  return view.directory().getRenameSecond(slot.getEntry()) != 0
                      && (object == null || wasWrittenWithoutFile(view, name, object));
                }))
        .thenApply(Map::keySet);
  }

  /**
   * Returns the objects that replaced the sources of the renamed files {@code names} before their
   * rename, when the store did not show them yet.
   */
  public CompletableFuture<Map<String, ObjectSummary>> findReplacedSources(
      DirectoryView view, List<String> names) {
    return findCoveredSources(view, names)
        .thenCombine(
            findFallbackCopies(view, names),
            (shown, copies) -> {
              Map<String, ObjectSummary> sources =
                  new LinkedHashMap<>(
                      Maps.transformValues(copies, FallbackCopies::toSourceSummary));
              sources.putAll(shown);
              return Maps.filterEntries(
                  sources,
                  source ->
                      !DirectChanges.matchesEntry(source.getValue(), view.getSlot(source.getKey()))
                          && !DirectChanges.predatesEntry(
                              source.getValue(), view.getSlot(source.getKey())));
            });
  }

  /**
   * Returns the objects at the old keys of the renamed files {@code names} that precede their
   * rename.
   */
  private CompletableFuture<Map<String, ObjectSummary>> findCoveredSources(
      DirectoryView view, List<String> names) {
    Function<String, String> getSourceKey =
        name -> view.getSlot(name).getEntry().getFile().getObjectKey();
    Map<String, ObjectSummary> sources = new ConcurrentSkipListMap<>();
    return Futures.runAll(
            Multimaps.index(
                    Collections2.filter(
                        names, name -> StagingKeys.isNaturalKey(getSourceKey.apply(name))),
                    name -> ReconcilerKeys.getParentPrefix(getSourceKey.apply(name)))
                .asMap()
                .entrySet(),
            siblings ->
                probe
                    .observeKeys(
                        siblings.getKey(), siblings.getValue().stream().map(getSourceKey).toList())
                    .thenAccept(
                        observation -> {
                          for (String name : siblings.getValue()) {
                            ObjectSummary object =
                                observation.objects().get(getSourceKey.apply(name));
                            if (object != null && !followsRename(view, name, object)) {
                              sources.put(name, object);
                            }
                          }
                        }))
        .thenApply(unused -> sources);
  }

  /**
   * Returns the source to copy for each of the renamed files {@code names} that has a fallback
   * copy. While its old key has a version that precedes the rename, that is the source, up to the
   * date in its {@code rename_epoch_second}.
   */
  public CompletableFuture<Map<String, FileEntry>> findFallbackSources(
      DirectoryView view, Collection<String> names) {
    Map<String, FileEntry> sources = new LinkedHashMap<>();
    return findFallbackCopies(view, names)
        .thenCompose(
            copies -> {
              copies.forEach(
                  (name, copy) -> {
                    FileEntry file = view.getSlot(name).getEntry().getFile();
                    if (copy.getSourceEtag().equals(StoreView.getObjectEtag(file))) {
                      sources.put(name, FallbackCopies.redirectToCopy(file, copy));
                    }
                  });
              return findCoveredSources(view, List.copyOf(sources.keySet()));
            })
        .thenApply(
            covered -> {
              for (String name : covered.keySet()) {
                Entry entry = view.getSlot(name).getEntry();
                sources.put(
                    name,
                    entry.getFile().toBuilder()
                        .setRenameEpochSecond(view.directory().getRenameSecond(entry))
                        .build());
              }
              return sources;
            });
  }

  /** Returns the copy of the latest version that each of the renamed files {@code names} had. */
  private CompletableFuture<Map<String, FallbackCopy>> findFallbackCopies(
      DirectoryView view, Collection<String> names) {
    Map<String, Entry> files =
        Maps.filterValues(
            Maps.toMap(names, name -> view.getSlot(name).getEntry()),
            entry -> StagingKeys.isNaturalKey(entry.getFile().getObjectKey()));
    return new FallbackCopies(rowFinder)
        .findCopies(files.values().stream().map(entry -> entry.getFile().getObjectKey()).toList())
        .thenApply(
            copies -> {
              Map<String, FallbackCopy> selected = new LinkedHashMap<>();
              files.forEach(
                  (name, entry) ->
                      FallbackCopies.selectForFile(
                              copies.get(entry.getFile().getObjectKey()),
                              entry,
                              view.directory().getRenameSecond(entry),
                              findAbsence(view, name))
                          .ifPresent(copy -> selected.put(name, copy)));
              return selected;
            });
  }

  /**
   * Returns whether {@code object} was written at the key of a file after a rename took it away.
   */
  static boolean followsRename(DirectoryView view, String name, ObjectSummary object) {
    long renameSecond = view.directory().getRenameSecond(view.getSlot(name).getEntry());
    long second = object.lastModified().getEpochSecond();
    return renameSecond != 0
        && (second > renameSecond
            || findAbsence(view, name).contains(second)
            || StoreView.isConcurrentWrite(
                view.getSlot(name).getEntry().getFile(), object.etag(), second));
  }

  /** As {@link #followsRename}, but not if the file had returned to its key by then. */
  private static boolean wasWrittenWithoutFile(
      DirectoryView view, String name, ObjectSummary object) {
    return DirectoryView.needsCopy(view.getSlot(name).getEntry(), view.prefix() + name)
        ? followsRename(view, name, object)
        : findAbsence(view, name).contains(object.lastModified().getEpochSecond());
  }

  static KeyAbsence findAbsence(DirectoryView view, String name) {
    return KeyAbsence.find(new Position(view.directory(), name), view.getSlot(name).getEntry());
  }
}
