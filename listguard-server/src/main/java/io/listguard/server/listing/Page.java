package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.namespace.Location;

/**
 * The entries of one reply, as of {@code timestamp}.
 *
 * @param file whether the listed path is a file
 * @param truncated whether the snapshot has more entries. A truncated page is never empty.
 */
record Page(EncodedListing listing, long timestamp, boolean file, boolean truncated) {
  static Page ofFile(PageQuery query, Entry entry, long timestamp) {
    var writer = new BlockWriter(query.includeEtags());
    writer.addEntry(Child.of(query.path().getName(), entry).entry());
    return new Page(writer.buildListing(), timestamp, /* file= */ true, /* truncated= */ false);
  }

  static Page ofDirectory(EncodedListing listing, long timestamp, boolean truncated) {
    return new Page(listing, timestamp, /* file= */ false, truncated);
  }

  /** Selects a page of a directory's whole listing, encoding only the blocks at the page's ends. */
  static Page selectFrom(EncodedListing listing, PageQuery query, long timestamp) {
    KeyRange range = KeyRange.startAfter(query.namePrefix(), query.startAfter());
    var writer = new BlockWriter(query.includeEtags());
    boolean inRange = range.firstKey.isEmpty();
    for (EncodedBlock block : listing.blocks) {
      if (range.startsAbove(block.lastKey)) {
        continue;
      }
      boolean endsRange = range.endsBelow(block.lastKey);
      if (inRange
          && !endsRange
          && !query.isPageFull(writer)
          && writer.getEntryCount() + block.entryCount <= query.maxEntryCount()) {
        writer.addBlock(block);
        continue;
      }
      for (ListingCursor cursor = block.openCursor(); cursor.advance(); ) {
        BlockEntry entry = cursor.toBlockEntry();
        if (range.contains(entry.key())) {
          if (query.isPageFull(writer)) {
            return ofDirectory(writer.buildListing(), timestamp, /* truncated= */ true);
          }
          writer.addEntry(entry);
        }
      }
      if (endsRange) {
        break;
      }
      inRange = true;
    }
    return ofDirectory(writer.buildListing(), timestamp, /* truncated= */ false);
  }

  /** Returns this first page of the directory at {@code location}, within the query's limits. */
  Page prependOwnMarker(PageQuery query, Location location) {
    long timeMillis =
        location instanceof Location.Directory found
            ? found.directory().entry().getModificationTimeMillis()
            : 0;
    var writer = new BlockWriter(query.includeEtags());
    writer.addEntry(
        new BlockEntry(DirectoryMarkers.OWN_KEY.getBytes(UTF_8), 0, timeMillis, new byte[0]));
    listing.blocks.forEach(writer::addBlock);
    Page selected = selectFrom(writer.buildListing(), query, timestamp);
    return ofDirectory(selected.listing, timestamp, truncated || selected.truncated);
  }

  String getLastKey() {
    return new String(listing.blocks.get(listing.blocks.size() - 1).lastKey, UTF_8);
  }
}
