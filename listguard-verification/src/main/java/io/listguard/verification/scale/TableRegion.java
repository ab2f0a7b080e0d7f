package io.listguard.verification.scale;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.ListingEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The model of one {@code region} directory of a partitioned table, with its partitions by name.
 */
record TableRegion(String path, Map<String, TablePartition> partitions) {
  /** The entries of a recursive listing, as digests by partition and bucket name. */
  static final class Snapshot {
    private static final Splitter PATH_SPLITTER = Splitter.on('/');

    private final Map<String, Map<String, Long>> digests = new HashMap<>();

    /**
     * {@code prefix} leads from the region to the listed directory, and is empty or ends in a
     * slash.
     */
    void addListing(String prefix, Listing listing) {
      for (var cursor = listing.openCursor(); cursor.advance(); ) {
        addEntry(
            prefix + cursor.getName(),
            cursor.isDirectory() ? ListingDigest.DIRECTORY_LENGTH : cursor.getLength());
      }
    }

    /**
     * {@code relativePath} starts at the region. Each directory must be added once, before its
     * entries.
     */
    void addEntry(String relativePath, long length) {
      List<String> names = PATH_SPLITTER.splitToList(relativePath);
      Map<String, Long> buckets = digests.get(names.get(0));
      boolean expected;
      if (length != ListingDigest.DIRECTORY_LENGTH) {
        expected =
            names.size() == 3
                && buckets != null
                && buckets.computeIfPresent(
                        names.get(1),
                        (bucket, digest) -> digest + ListingDigest.hashEntry(names.get(2), length))
                    != null;
      } else if (names.size() == 1) {
        expected = digests.put(relativePath, new HashMap<>()) == null;
      } else {
        expected = names.size() == 2 && buckets != null && buckets.put(names.get(1), 0L) == null;
      }
      if (!expected) {
        throw ViolationException.forWrongAnswer(
            "A recursive listing has the unexpected entry " + relativePath);
      }
    }

    Optional<Map<String, Long>> findPartition(String name) {
      return Optional.ofNullable(digests.get(name));
    }

    int countDirectories() {
      return digests.values().stream().mapToInt(buckets -> 1 + buckets.size()).sum();
    }
  }

  TableRegion(String path) {
    this(path, new ConcurrentHashMap<>());
  }

  TablePartition addPartition(String name, Optional<PartitionFiles> files) {
    var partition = new TablePartition(path + "/" + name, new Timeline<>(files));
    partitions.put(name, partition);
    return partition;
  }

  /** Returns the names in a listing that must have only directories, each once. */
  static Set<String> readDirectoryNames(Iterable<ListingEntry> listing) {
    Set<String> names = new HashSet<>();
    for (ListingEntry entry : listing) {
      if (!entry.isDirectory() || !names.add(getLastName(entry))) {
        throw ViolationException.forWrongAnswer(
            "A listing has the unexpected entry " + entry.name());
      }
    }
    return names;
  }

  static String getLastName(ListingEntry entry) {
    return entry.name().substring(entry.name().lastIndexOf('/') + 1);
  }

  void checkPartitionNames(Set<String> names, Timeline.Interval read) {
    ViolationException.checkAnswer(
        "Unknown entries of " + path, Set.of(), Sets.difference(names, partitions.keySet()));
    partitions.forEach((name, partition) -> partition.checkExistence(names.contains(name), read));
  }

  void checkSnapshot(Snapshot snapshot, Timeline.Interval read) {
    checkPartitionNames(snapshot.digests.keySet(), read);
    partitions.forEach(
        (name, partition) -> partition.checkSnapshot(snapshot.findPartition(name), read));
  }
}
