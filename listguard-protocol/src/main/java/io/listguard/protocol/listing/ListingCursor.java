package io.listguard.protocol.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries in order without allocating per entry. The getters describe the current entry, and
 * are valid after {@link #advance} has returned true. Not thread-safe.
 */
public final class ListingCursor {
  private final Iterator<ListingBlock> blocks;
  private final TextColumn.Decoder key = new TextColumn.Decoder();
  private final TextColumn.Decoder etag = new TextColumn.Decoder();
  private @Nullable ListingBlock block;

  /** The current entry is number {@code position} of the decoded entries from {@code runStart}. */
  private int runStart;

  private int runLength;
  private int position;

  public ListingCursor(List<ListingBlock> blocks) {
    this.blocks = blocks.iterator();
  }

  /** Moves to the next entry, or returns false after the last one. */
  public boolean advance() {
    return ++position < runLength || decodeNextRun();
  }

  private boolean decodeNextRun() {
    position = 0;
    runStart += runLength;
    runLength = 0;
    if (block == null || runStart == block.entryCount) {
      block = blocks.hasNext() ? blocks.next() : null;
      runStart = 0;
      if (block == null) {
        return false;
      }
    }
    runLength = block.keys.measureRun(runStart, TextColumn.Decoder.MAX_RUN_LENGTH);
    if (block.etags != null) {
      runLength = block.etags.measureRun(runStart, runLength);
      etag.decodeRun(block.etags, runStart, runLength);
    }
    key.decodeRun(block.keys, runStart, runLength);
    return true;
  }

  /**
   * Returns a buffer whose first {@link #getNameLength} bytes are the name in UTF-8. The caller
   * must not change it, and {@link #advance} overwrites or replaces it.
   */
  public byte[] getNameBytes() {
    return key.texts[position];
  }

  public int getNameLength() {
    return isDirectory() ? key.length - 1 : key.length;
  }

  /** Returns {@link ListingEntry#name} as a new string. */
  public String getName() {
    return new String(getNameBytes(), 0, getNameLength(), UTF_8);
  }

  public boolean isDirectory() {
    return getNameBytes()[key.length - 1] == '/';
  }

  public long getLength() {
    return getBlock().lengths.getValue(runStart + position);
  }

  public long getModificationTimeMillis() {
    return getBlock().modificationTimes.getValue(runStart + position);
  }

  /** Returns {@link ListingEntry#etag} as a new string. */
  public String getEtag() {
    return getBlock().etags == null ? "" : new String(etag.texts[position], 0, etag.length, UTF_8);
  }

  /** Compares the current entry's key with {@code other}, in listing order. */
  public int compareKeyTo(byte[] other) {
    return Arrays.compareUnsigned(getNameBytes(), 0, key.length, other, 0, other.length);
  }

  /** Returns whether {@code other} equals the current entry in every column of this block. */
  public boolean matchesEntry(BlockEntry other) {
    return compareKeyTo(other.key()) == 0
        && getLength() == other.length()
        && getModificationTimeMillis() == other.modificationTimeMillis()
        && (getBlock().etags == null
            || Arrays.equals(
                etag.texts[position], 0, etag.length, other.etag(), 0, other.etag().length));
  }

  public ListingEntry toEntry() {
    return new ListingEntry(
        getName(), isDirectory(), getLength(), getModificationTimeMillis(), getEtag());
  }

  public BlockEntry toBlockEntry() {
    return new BlockEntry(
        Arrays.copyOf(getNameBytes(), key.length),
        getLength(),
        getModificationTimeMillis(),
        getBlock().etags == null ? new byte[0] : Arrays.copyOf(etag.texts[position], etag.length));
  }

  private ListingBlock getBlock() {
    if (block == null) {
      throw new IllegalStateException("The cursor has no current entry");
    }
    return block;
  }
}
