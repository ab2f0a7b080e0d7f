package io.listguard.client.listing;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.protocol.listing.ListingEntry;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of a directory, or one page of it, sorted by {@link ListingEntry#toKey}.
 * Entries stay encoded until they are read; {@link #openCursor} is the fastest way to read them.
 */
public final class Listing implements Iterable<ListingEntry> {
  final List<ListingBlock> blocks;
  private final boolean file;
  private final @Nullable String continuationToken;
  private final long timestamp;

  Listing(
      List<ListingBlock> blocks, boolean file, @Nullable String continuationToken, long timestamp) {
    this.timestamp = timestamp;
    this.blocks = blocks;
    this.file = file;
    this.continuationToken = continuationToken;
  }

  /** Returns whether the listed path is a file, which is then the only entry. */
  public boolean isFile() {
    return file;
  }

  /** Returns a URL-safe token for the next page of this snapshot, or null if there is none. */
  public @Nullable String getContinuationToken() {
    return continuationToken;
  }

  /** Returns the index's timestamp of a page with {@link ListOptions#markers}, and otherwise 0. */
  public long getTimestamp() {
    return timestamp;
  }

  public long getEntryCount() {
    long entryCount = 0;
    for (ListingBlock block : blocks) {
      entryCount += block.getEntryCount();
    }
    return entryCount;
  }

  /** Returns the encoded size of the entries. */
  public long getByteCount() {
    long byteCount = 0;
    for (ListingBlock block : blocks) {
      byteCount += block.getByteCount();
    }
    return byteCount;
  }

  /**
   * Returns the entries in independent parts. A part that came from the cache is the same object.
   */
  public List<ListingBlock> getBlocks() {
    return Collections.unmodifiableList(blocks);
  }

  public ListingCursor openCursor() {
    return new ListingCursor(blocks);
  }

  @Override
  public Iterator<ListingEntry> iterator() {
    ListingCursor cursor = openCursor();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable ListingEntry computeNext() {
        return cursor.advance() ? cursor.toEntry() : endOfData();
      }
    };
  }

  public Stream<ListingEntry> stream() {
    return Streams.stream(this);
  }
}
