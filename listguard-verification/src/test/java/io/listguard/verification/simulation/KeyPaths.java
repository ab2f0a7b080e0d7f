package io.listguard.verification.simulation;

import java.util.ArrayList;
import java.util.List;

/** Relates object keys as paths. The root is the empty key. */
final class KeyPaths {
  private KeyPaths() {}

  static String stripSlash(String key) {
    return key.endsWith("/") ? key.substring(0, key.length() - 1) : key;
  }

  /** The marker of a directory is under it. */
  static boolean isUnder(String key, String directory) {
    return directory.isEmpty() || key.startsWith(directory + "/");
  }

  static boolean isAtOrUnder(String key, String path) {
    return key.equals(path) || isUnder(key, path);
  }

  /** Returns the directories that {@code key} is under, without the root, outermost first. */
  static List<String> listAncestors(String key) {
    List<String> ancestors = new ArrayList<>();
    for (int end = key.indexOf('/'); end > 0; end = key.indexOf('/', end + 1)) {
      ancestors.add(key.substring(0, end));
    }
    return ancestors;
  }

  static String getLastName(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  static String getTopLevelName(String key) {
    return key.contains("/") ? key.substring(0, key.indexOf('/')) : key;
  }
}
