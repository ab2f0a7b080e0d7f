package io.listguard.verification.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.simulator.GeneratedObjects;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The exact entries of a listing with ASCII names. A comparison allocates nothing per entry. */
final class ExpectedListing {
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared with equals().
  private record Entry(byte[] name, boolean directory, long length) {
    boolean matchesCursor(ListingCursor cursor) {
      return directory == cursor.isDirectory()
          && length == cursor.getLength()
          && Arrays.equals(name, 0, name.length, cursor.getNameBytes(), 0, cursor.getNameLength());
    }
  }

  /** Takes entries in any order. */
  static final class Builder {
    private final Map<String, Entry> entriesByKey = new TreeMap<>();

    static Builder listGenerated(GeneratedObjects objects, GeneratedObjects.Directory directory) {
      var listing = new Builder();
      for (int i = 0; i < directory.fileCount(); i++) {
        long index = directory.firstIndex() + i;
        listing.addFile(
            objects.getKey(index).substring(directory.prefix().length()),
            objects.getContent(index).length);
      }
      return listing;
    }

    @CanIgnoreReturnValue
    Builder addFile(String name, long length) {
      entriesByKey.put(name, new Entry(name.getBytes(UTF_8), false, length));
      return this;
    }

    @CanIgnoreReturnValue
    Builder addDirectory(String name) {
      entriesByKey.put(name + "/", new Entry(name.getBytes(UTF_8), true, 0));
      return this;
    }

    @CanIgnoreReturnValue
    Builder removeFile(String name) {
      entriesByKey.remove(name);
      return this;
    }

    ExpectedListing build() {
      return new ExpectedListing(List.copyOf(entriesByKey.values()));
    }
  }

  private final List<Entry> entries;

  private ExpectedListing(List<Entry> entries) {
    this.entries = entries;
  }

  /** Throws at the first difference in name, type, length or order. */
  void checkListing(String path, Listing listing) {
    ListingCursor cursor = listing.openCursor();
    for (Entry entry : entries) {
      boolean hasEntry = cursor.advance();
      if (!hasEntry || !entry.matchesCursor(cursor)) {
        throw ViolationException.forWrongAnswer(
            "The listing of %s: expected %s of length %d, got %s"
                .formatted(
                    path,
                    new String(entry.name(), UTF_8),
                    entry.length(),
                    hasEntry ? cursor.getName() + " of length " + cursor.getLength() : "its end"));
      }
    }
    if (cursor.advance()) {
      throw ViolationException.forWrongAnswer(
          "The listing of " + path + ": expected its end, got " + cursor.getName());
    }
  }
}
