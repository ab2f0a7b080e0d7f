package io.listguard.server.listing;

import io.listguard.protocol.wire.Entry;
import io.listguard.server.namespace.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the index and the store together held at a path at one timestamp. */
sealed interface PathContents {
  record Absent() implements PathContents {}

  record File(Entry entry) implements PathContents {}

  record Authoritative(Location location, IndexScanner.Scan scan) implements PathContents {}

  /**
   * A merged or store-only directory.
   *
   * @param whole whether {@code children} are all that have the requested name prefix
   * @param nextKey the lowest key that a window does not cover, or null if it covers the last one
   */
  record Merged(Location location, List<Child> children, boolean whole, @Nullable String nextKey)
      implements PathContents {}
}
