package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.server.index.proto.NamedSlot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies changed slots to a listing, encoding only the blocks whose entries differ. */
final class ListingUpdate {
  /** Sets the entry of a key, or removes it if {@code entry} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Nothing calls equals.
  private record Edit(byte[] key, @Nullable BlockEntry entry) {}

  private ListingUpdate() {}

  static EncodedListing applyChanges(EncodedListing listing, List<NamedSlot> changes) {
    List<Edit> edits = toEdits(changes);
    var writer = new BlockWriter(listing.includeEtags);
    int end = 0;
    for (EncodedBlock block : listing.blocks) {
      int start = end;
      while (end < edits.size()
          && Arrays.compareUnsigned(edits.get(end).key(), block.lastKey) <= 0) {
        end++;
      }
      List<Edit> blockEdits = edits.subList(start, end);
      // The last block was ended by the end of the listing, so appended entries continue it.
      boolean continued =
          block == listing.blocks.get(listing.blocks.size() - 1)
              && edits.subList(end, edits.size()).stream().anyMatch(edit -> edit.entry() != null);
      if (writer.isBetweenBlocks() && !continued && !altersBlock(blockEdits, block)) {
        writer.addBlock(block);
      } else {
        mergeEdits(blockEdits, block, writer);
      }
    }
    edits.subList(end, edits.size()).forEach(edit -> writeEdit(edit, writer));
    return writer.buildListing();
  }

  private static List<Edit> toEdits(List<NamedSlot> changes) {
    List<Edit> edits = new ArrayList<>(2 * changes.size());
    for (NamedSlot change : changes) {
      String name = change.getName();
      BlockEntry entry = change.getSlot().hasEntry() ? Child.of(change).entry() : null;
      boolean directory = change.getSlot().getEntry().hasDirectory();
      edits.add(new Edit(name.getBytes(UTF_8), directory ? null : entry));
      edits.add(new Edit((name + "/").getBytes(UTF_8), directory ? entry : null));
    }
    edits.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
    return edits;
  }

  private static boolean altersBlock(List<Edit> edits, EncodedBlock block) {
    if (edits.isEmpty()) {
      return false;
    }
    ListingCursor cursor = block.openCursor();
    cursor.advance();
    for (Edit edit : edits) {
      // No edit is above the block's last key, so the cursor cannot pass the end.
      while (cursor.compareKeyTo(edit.key()) < 0) {
        cursor.advance();
      }
      BlockEntry entry = edit.entry();
      if (entry == null ? cursor.compareKeyTo(edit.key()) == 0 : !cursor.matchesEntry(entry)) {
        return true;
      }
    }
    return false;
  }

  private static void mergeEdits(List<Edit> edits, EncodedBlock block, BlockWriter writer) {
    int next = 0;
    for (ListingCursor cursor = block.openCursor(); cursor.advance(); ) {
      while (next < edits.size() && cursor.compareKeyTo(edits.get(next).key()) > 0) {
        writeEdit(edits.get(next++), writer);
      }
      if (next < edits.size() && cursor.compareKeyTo(edits.get(next).key()) == 0) {
        writeEdit(edits.get(next++), writer);
      } else {
        writer.addEntry(cursor.toBlockEntry());
      }
    }
  }

  private static void writeEdit(Edit edit, BlockWriter writer) {
    if (edit.entry() != null) {
      writer.addEntry(edit.entry());
    }
  }
}
