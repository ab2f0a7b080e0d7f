package io.listguard.verification.history;

/**
 * One entry of a listing.
 *
 * @param name relative to the listed directory; a directory's name ends in {@code /}
 * @param length 0 for a directory
 */
public record ListedEntry(String name, long length) {
  public boolean isDirectory() {
    return name.endsWith("/");
  }

  @Override
  public String toString() {
    return isDirectory() ? name : name + ":" + length;
  }
}
