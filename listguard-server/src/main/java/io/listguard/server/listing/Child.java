package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.proto.NamedSlot;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One name in a directory.
 *
 * @param directory the entry through which a recursive listing descends, or null for a file
 */
record Child(BlockEntry entry, @Nullable Entry directory) {
  static final Comparator<Child> KEY_ORDER = (left, right) -> left.compareKeyTo(right.entry.key());

  static Child of(String name, Entry entry) {
    return new Child(
        new BlockEntry(
            (entry.hasDirectory() ? name + "/" : name).getBytes(UTF_8),
            entry.getFile().getLength(),
            entry.getModificationTimeMillis(),
            entry.getFile().getEtag().getBytes(UTF_8)),
        entry.hasDirectory() ? entry : null);
  }

  static Child of(NamedSlot named) {
    return of(named.getName(), named.getSlot().getEntry());
  }

  String getName() {
    return new String(entry.key(), 0, entry.key().length - (directory == null ? 0 : 1), UTF_8);
  }

  int compareKeyTo(byte[] key) {
    return Arrays.compareUnsigned(entry.key(), key);
  }
}
