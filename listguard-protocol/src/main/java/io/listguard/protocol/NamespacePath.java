package io.listguard.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.listguard.protocol.wire.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A valid absolute path. Names are compared exactly, without case folding or Unicode normalization.
 * Invalid input raises a {@link RequestException} with {@code INVALID_ARGUMENT}.
 */
public final class NamespacePath {
  public static final NamespacePath ROOT = new NamespacePath("/");

  /** The top-level name under which ListGuard keeps its own objects. */
  public static final String RESERVED_NAME = ".listguard";

  /** The name under which the snapshots of a directory are read. No listing shows it. */
  public static final String SNAPSHOT_DIRECTORY_NAME = ".snapshot";

  /** Where the index keeps removed entries. Only {@link #parseInternal} accepts it. */
  public static final NamespacePath HISTORY = new NamespacePath("/" + RESERVED_NAME + "/history");

  /** The store's key limit. It also limits one name, and the path of a new file or directory. */
  public static final int MAX_KEY_BYTES = 1024;

  /** Above {@link #MAX_KEY_BYTES}, because a directory rename can lengthen the paths under it. */
  public static final int MAX_PATH_CHARS = 8192;

  private static final Splitter NAME_SPLITTER = Splitter.on('/').omitEmptyStrings();

  /** Has no repeated slash, and a trailing one only for the root. */
  private final String text;

  /** Computed on first use, which most requests do not need. Racing threads store equal lists. */
  private @Nullable ImmutableList<String> names;

  private NamespacePath(String text) {
    this.text = text;
  }

  /** Parses an absolute path. Repeated and trailing slashes are ignored. */
  public static NamespacePath parse(String path) {
    if (!path.startsWith("/")) {
      throw createError(path, "it must start with '/'");
    }
    if (path.length() > MAX_PATH_CHARS) {
      throw createError(path, "it is longer than " + MAX_PATH_CHARS + " characters");
    }
    int depth = 0;
    boolean isCanonical = true;
    for (int start = 1, end; start <= path.length(); start = end + 1) {
      end = findNameEnd(path, start);
      if (end == start) {
        isCanonical = false;
      } else {
        checkName(path, start, end, /* topLevel= */ depth++ == 0);
      }
    }
    return new NamespacePath(
        isCanonical ? path : "/" + String.join("/", NAME_SPLITTER.split(path)));
  }

  /** Parses a path that the index has written, which may be under {@link #HISTORY}. */
  public static NamespacePath parseInternal(String path) {
    if (!(path + "/").startsWith(HISTORY + "/")) {
      return parse(path);
    }
    return parse(path.substring(1 + RESERVED_NAME.length()))
        .replaceAncestor(ROOT, HISTORY.getParent());
  }

  /** Returns the hash that selects the shard of {@code name}. It is part of the disk format. */
  public static int hashName(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, StandardCharsets.UTF_8).asInt();
  }

  /** Returns whether {@code name} can be a path component below the top level. */
  public static boolean isValidName(String name) {
    return isValidName(name, 0, name.length());
  }

  private static boolean isValidName(String path, int start, int end) {
    int length = end - start;
    return length > 0
        && (length > 2 || path.charAt(start) != '.' || path.charAt(end - 1) != '.')
        && hasValidCharacters(path, start, end)
        && (length <= MAX_KEY_BYTES / 3
            || Utf8.encodedLength(path.substring(start, end)) <= MAX_KEY_BYTES);
  }

  private static boolean hasValidCharacters(String path, int start, int end) {
    for (int i = start; i < end; i++) {
      char character = path.charAt(i);
      if (character == 0 || character == '/') {
        return false;
      }
      if (Character.isSurrogate(character)
          && !(Character.isHighSurrogate(character)
              ? i + 1 < end && Character.isLowSurrogate(path.charAt(i + 1))
              : i > start && Character.isHighSurrogate(path.charAt(i - 1)))) {
        return false;
      }
    }
    return true;
  }

  private static void checkName(String path, int start, int end, boolean topLevel) {
    if (!isValidName(path, start, end)) {
      throw createError(
          path,
          "a name must be 1 to "
              + MAX_KEY_BYTES
              + " bytes of valid Unicode without NUL or '/', and not '.' or '..'");
    }
    if (topLevel
        && end - start == RESERVED_NAME.length()
        && path.startsWith(RESERVED_NAME, start)) {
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
    ImmutableList<String> result = names;
    if (result == null) {
      ImmutableList.Builder<String> builder = ImmutableList.builderWithExpectedSize(8);
      for (int start = 1, end; start < text.length(); start = end + 1) {
        end = findNameEnd(text, start);
        builder.add(text.substring(start, end));
      }
      result = builder.build();
      names = result;
    }
    return result;
  }

  private static int findNameEnd(String text, int start) {
    int end = text.indexOf('/', start);
    return end < 0 ? text.length() : end;
  }

  public boolean isRoot() {
    return text.length() == 1;
  }

  /** Returns the last name, or an empty string for the root. */
  public String getName() {
    return text.substring(text.lastIndexOf('/') + 1);
  }

  public NamespacePath getParent() {
    if (isRoot()) {
      throw createError("/", "the root has no parent");
    }
    return truncateAt(text.lastIndexOf('/'));
  }

  /** Returns the path of the first {@code depth} names. */
  public NamespacePath getAncestor(int depth) {
    int end = 0;
    for (int i = 0; i < depth; i++) {
      Objects.checkIndex(end + 1, text.length());
      end = findNameEnd(text, end + 1);
    }
    return end == text.length() ? this : truncateAt(end);
  }

  private NamespacePath truncateAt(int end) {
    return end == 0 ? ROOT : new NamespacePath(text.substring(0, end));
  }

  public NamespacePath resolve(String name) {
    checkName(name, 0, name.length(), /* topLevel= */ isRoot());
    return new NamespacePath(isRoot() ? "/" + name : text + "/" + name);
  }

  /** Returns the path at which the snapshot {@code name} of this one is read. */
  public NamespacePath resolveSnapshot(String name) {
    return resolve(SNAPSHOT_DIRECTORY_NAME).resolve(name);
  }

  /** Returns this path, which starts with {@code ancestor}, after a rename of that ancestor. */
  public NamespacePath replaceAncestor(NamespacePath ancestor, NamespacePath replacement) {
    if (equals(ancestor)) {
      return replacement;
    }
    return new NamespacePath(
        "/" + replacement.toPrefix() + toKey().substring(ancestor.toPrefix().length()));
  }

  /** Returns whether this path is {@code ancestor} or is under it. */
  public boolean startsWith(NamespacePath ancestor) {
    int length = ancestor.text.length();
    return text.startsWith(ancestor.text)
        && (ancestor.isRoot() || length == text.length() || text.charAt(length) == '/');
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
    return other instanceof NamespacePath path && text.equals(path.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
