package io.listguard.protocol;

/** Objects that stand for a directory: {@code dir/} and the older {@code dir_$folder$}. */
public final class DirectoryMarkers {
  public static final String LEGACY_SUFFIX = "_$folder$";

  /** The key of the listed directory's own marker in a listing. It precedes every name. */
  public static final String OWN_KEY = "\0";

  private DirectoryMarkers() {}
}
