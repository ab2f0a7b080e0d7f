package io.listguard.protocol;

import java.util.List;

/** Objects that stand for a directory: {@code dir/} and the older {@code dir_$folder$}. */
public final class DirectoryMarkers {
  public static final String LEGACY_SUFFIX = "_$folder$";

  /** The key of the listed directory's own marker in a listing. It precedes every name. */
  public static final String OWN_KEY = "\0";

  private DirectoryMarkers() {}

  /**
   * Returns the keys and the common prefix that give the name of {@code key} to a file or
   * directory.
   */
  public static List<String> getKeyForms(String key) {
    return List.of(key, key + "/", key + LEGACY_SUFFIX);
  }
}
