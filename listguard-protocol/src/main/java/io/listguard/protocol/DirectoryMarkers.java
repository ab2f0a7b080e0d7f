package io.listguard.protocol;

/** Objects that stand for a directory: {@code dir/} and the older {@code dir_$folder$}. */
public final class DirectoryMarkers {
  public static final String LEGACY_SUFFIX = "_$folder$";

  private DirectoryMarkers() {}
}
