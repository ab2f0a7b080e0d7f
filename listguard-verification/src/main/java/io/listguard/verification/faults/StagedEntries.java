package io.listguard.verification.faults;

import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Lists a tree with what abandoned jobs have staged, which a listing of the tree omits. */
final class StagedEntries {
  /** The directories that the committer creates in an attempt's directory. */
  private static final List<String> KNOWN_NAMES =
      List.of("_attempts", "_committed", "_output", "_sealed", "_started");

  private StagedEntries() {}

  /**
   * Returns every entry under {@code prefix}, each after its parent. Any other name in an attempt's
   * directory is looked up only if one of {@code objects} has it.
   */
  static List<ListingEntry> listTree(
      ListGuardClient client, String prefix, List<ObjectSummary> objects)
      throws ListGuardException {
    List<ListingEntry> entries = new ArrayList<>();
    for (ListingEntry entry : client.list("/" + prefix, ListOptions.RECURSIVE.withEtags())) {
      entries.add(entry);
      String key = prefix + entry.toKey();
      if (entry.isDirectory()
          && JobDirectories.isAttemptDirectory(NamespacePath.parse("/" + key))) {
        for (String name : findChildNames(key, objects)) {
          addChild(client, prefix, entry.toKey() + name, entries);
        }
      }
    }
    return entries;
  }

  private static Set<String> findChildNames(String prefix, List<ObjectSummary> objects) {
    Set<String> names = new TreeSet<>(KNOWN_NAMES);
    objects.stream()
        .map(ObjectSummary::key)
        .filter(key -> key.startsWith(prefix) && !key.equals(prefix))
        .forEach(key -> names.add(key.substring(prefix.length()).split("/", 2)[0]));
    return names;
  }

  private static void addChild(
      ListGuardClient client, String prefix, String name, List<ListingEntry> entries)
      throws ListGuardException {
    String path = "/" + prefix + name;
    if (!client.exists(path)) {
      return;
    }
    Listing listing = client.list(path, ListOptions.RECURSIVE.withEtags());
    if (!listing.isFile()) {
      entries.add(new ListingEntry(name, /* isDirectory= */ true, 0, 0, ""));
    }
    for (ListingEntry entry : listing) {
      entries.add(
          new ListingEntry(
              listing.isFile() ? name : name + "/" + entry.name(),
              entry.isDirectory(),
              entry.length(),
              entry.modificationTimeMillis(),
              entry.etag()));
    }
  }
}
