package io.listguard.server.namespace;

import com.google.common.collect.Lists;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.Lineage;

/** Reads and writes the {@link Lineage} of either kind of entry. */
public final class Lineages {
  private Lineages() {}

  public static Lineage getLineage(Entry entry) {
    return entry.hasFile() ? entry.getFile().getLineage() : entry.getDirectory().getLineage();
  }

  public static boolean hasLineage(Entry entry) {
    return entry.getFile().hasLineage() || entry.getDirectory().hasLineage();
  }

  public static Entry withLineage(Entry entry, Lineage.Builder lineage) {
    Entry.Builder changed = entry.toBuilder();
    if (entry.hasFile()) {
      changed.getFileBuilder().setLineage(lineage);
    } else {
      changed.getDirectoryBuilder().setLineage(lineage);
    }
    return changed.build();
  }

  public static Entry clearLineage(Entry entry) {
    return entry.getFile().hasLineage()
        ? entry.toBuilder().setFile(entry.getFile().toBuilder().clearLineage()).build()
        : entry;
  }

  /** Returns {@code entry} as one that no snapshot up to {@code generation} has. */
  public static Entry markNew(Entry entry, long generation) {
    return withLineage(
        entry, Lineage.newBuilder().setPlacedGeneration(generation).setFirstGeneration(generation));
  }

  /** Returns the {@code first_generation} that {@code entry} has or inherits in {@code parent}. */
  static long getFirstGeneration(IndexedDirectory parent, Entry entry) {
    if (hasLineage(entry)) {
      return getLineage(entry).getFirstGeneration();
    }
    for (DirectoryEntry ancestor : Lists.reverse(parent.pathEntries())) {
      if (ancestor.hasLineage()) {
        return ancestor.getLineage().getFirstGeneration();
      }
    }
    return 0;
  }
}
