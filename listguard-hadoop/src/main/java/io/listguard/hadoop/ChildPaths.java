package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import org.apache.hadoop.fs.Path;

/**
 * Creates the paths under one directory. This dominates the cost of a large listing, so a name that
 * needs no escaping skips Path's regular expression, its quoting and the parse of the authority.
 */
final class ChildPaths {
  private static final boolean[] IS_LITERAL_IN_URI = new boolean[256];

  static {
    for (int c = 0; c < 128; c++) {
      IS_LITERAL_IN_URI[c] = Character.isLetterOrDigit(c) || "-_.=+,@~/".indexOf(c) >= 0;
    }
  }

  private final String escapedPrefix;
  private final URI directory;

  ChildPaths(Path qualifiedDirectory) {
    directory = qualifiedDirectory.toUri();
    escapedPrefix = appendSlash(directory.getRawPath());
  }

  private static String appendSlash(String path) {
    return path.endsWith("/") ? path : path + "/";
  }

  /** Returns the path whose relative name is the first {@code length} bytes of UTF-8. */
  Path resolveName(byte[] name, int length) {
    for (int i = 0; i < length; i++) {
      if (!IS_LITERAL_IN_URI[name[i] & 0xff]) {
        return new Path(
            directory.getScheme(),
            directory.getAuthority(),
            appendSlash(directory.getPath()) + new String(name, 0, length, UTF_8));
      }
    }
    return new Path(directory.resolve(escapedPrefix + new String(name, 0, length, ISO_8859_1)));
  }
}
