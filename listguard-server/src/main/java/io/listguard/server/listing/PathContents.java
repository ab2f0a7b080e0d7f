package io.listguard.server.listing;

import io.listguard.protocol.wire.Entry;
import io.listguard.server.namespace.Location;
import java.util.List;

/** What the index and the store together held at a path at one timestamp. */
sealed interface PathContents {
  record Absent() implements PathContents {}

  record File(Entry entry) implements PathContents {}

  record Authoritative(Location location, IndexScanner.Scan scan) implements PathContents {}

  /** A merged or store-only directory, with all children that have the requested name prefix. */
  record Merged(Location location, List<Child> children) implements PathContents {}
}
