package io.listguard.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.listguard.protocol.wire.ErrorCode;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A valid absolute path. Names are compared exactly, without case folding or Unicode normalization.
 * Invalid input raises a {@link RequestException} with {@code INVALID_ARGUMENT}.
 */
public final class NamespacePath {
  public static final NamespacePath ROOT = new NamespacePath(ImmutableList.of());

  /** The top-level name under which ListGuard keeps its own objects. */
  public static final String RESERVED_NAME = ".listguard";

  /** The store's key limit. It also limits one name, and the path of a new file or directory. */
  public static final int MAX_KEY_BYTES = 1024;

  /** Above {@link #MAX_KEY_BYTES}, because a directory rename can lengthen the paths under it. */
  public static final int MAX_PATH_CHARS = 8192;

  private final ImmutableList<String> names;

  /** Computed on first use. Racing threads store equal strings. */
  private @Nullable String text;

  private NamespacePath(ImmutableList<String> names) {
    this.names = names;
  }

  /** Parses an absolute path. Repeated and trailing slashes are ignored. */
  public static NamespacePath parse(String path) {
    if (!path.startsWith("/")) {
      throw createError(path, "it must start with '/'");
    }
    if (path.length() > MAX_PATH_CHARS) {
      throw createError(path, "it is longer than " + MAX_PATH_CHARS + " characters");
    }
    ImmutableList.Builder<String> names = ImmutableList.builderWithExpectedSize(8);
    int depth = 0;
    boolean isCanonical = true;
    for (int start = 1, end; start <= path.length(); start = end + 1) {
      end = path.indexOf('/', start);
      end = end < 0 ? path.length() : end;
      if (end == start) {
        isCanonical = false;
      } else {
        String name = path.substring(start, end);
        checkName(path, name, depth++);
        names.add(name);
      }
    }
    var parsed = new NamespacePath(names.build());
    parsed.text = isCanonical ? path : null;
    return parsed;
  }

  /** Returns the hash that selects the shard of {@code name}. It is part of the disk format. */
  public static int hashName(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, StandardCharsets.UTF_8).asInt();
  }

  /** Returns whether {@code name} can be a path component below the top level. */
  public static boolean isValidName(String name) {
    return !name.isEmpty()
        && !name.equals(".")
        && !name.equals("..")
        && hasValidCharacters(name)
        && (name.length() <= MAX_KEY_BYTES / 3 || Utf8.encodedLength(name) <= MAX_KEY_BYTES);
  }

  private static boolean hasValidCharacters(String name) {
    for (int i = 0; i < name.length(); ) {
      int codePoint = name.codePointAt(i);
      if (codePoint == 0
          || codePoint == '/'
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        return false;
      }
      i += Character.charCount(codePoint);
    }
    return true;
  }

  private static void checkName(String path, String name, int depth) {
    if (!isValidName(name)) {
      throw createError(
          path,
          "a name must be 1 to "
              + MAX_KEY_BYTES
              + " bytes of valid Unicode without NUL or '/', and not '.' or '..'");
    }
    if (depth == 0 && name.equals(RESERVED_NAME)) {
      throw createError(path, "/" + RESERVED_NAME + " is reserved");
    }
  }

  private static RequestException createError(String path, String reason) {
    return new RequestException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid path '" + Ascii.truncate(path, 200, "...") + "': " + reason);
  }

  /** Checks that the store can hold an object for a new entry at this path. */
  public void checkCreatable() {
    if (Utf8.encodedLength(toKey()) > MAX_KEY_BYTES) {
      throw createError(toString(), "its object key is longer than " + MAX_KEY_BYTES + " bytes");
    }
    if (getName().endsWith(DirectoryMarkers.LEGACY_SUFFIX)) {
      throw createError(
          toString(),
          "the suffix " + DirectoryMarkers.LEGACY_SUFFIX + " is reserved for directory markers");
    }
  }

  public ImmutableList<String> getNames() {
    return names;
  }

  public boolean isRoot() {
    return names.isEmpty();
  }

  /** Returns the last name, or an empty string for the root. */
  public String getName() {
    return isRoot() ? "" : names.get(names.size() - 1);
  }

  public NamespacePath getParent() {
    if (isRoot()) {
      throw createError("/", "the root has no parent");
    }
    return getAncestor(names.size() - 1);
  }

  /** Returns the path of the first {@code depth} names. */
  public NamespacePath getAncestor(int depth) {
    return depth == names.size() ? this : new NamespacePath(names.subList(0, depth));
  }

  public NamespacePath resolve(String name) {
    checkName(name, name, names.size());
    return new NamespacePath(ImmutableList.<String>builder().addAll(names).add(name).build());
  }

  /** Returns whether this path is {@code ancestor} or is under it. */
  public boolean startsWith(NamespacePath ancestor) {
    int depth = ancestor.names.size();
    return depth <= names.size() && names.subList(0, depth).equals(ancestor.names);
  }

  /** Returns the natural key of a file at this path, such as {@code a/b}. */
  public String toKey() {
    return toString().substring(1);
  }

  /** Returns the key prefix of a directory at this path: {@code a/b/}, or empty for the root. */
  public String toPrefix() {
    return isRoot() ? "" : toKey() + "/";
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NamespacePath path && names.equals(path.names);
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    String result = text;
    if (result == null) {
      result = "/" + String.join("/", names);
      text = result;
    }
    return result;
  }
}
