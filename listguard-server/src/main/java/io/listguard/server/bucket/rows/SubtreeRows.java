package io.listguard.server.bucket.rows;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.Collection;

/**
 * The row keys of claims and releases, which are part of the disk format. The row of sibling
 * objects is named after the first of them. A <em>subtree row</em> has the objects of several
 * directories, and is named like a child of their deepest common directory, its <em>root</em>:
 * after the root's prefix come a NUL and the rest of the first object's key, with a NUL for each
 * slash. So it is in the partition and in the key range of that root's own rows.
 */
public final class SubtreeRows {
  private static final char SEPARATOR = '\0';

  private SubtreeRows() {}

  /** Returns the prefix of the deepest directory that has all {@code objectKeys} under it. */
  public static String getRootPrefix(Collection<String> objectKeys) {
    String prefix = ReconcilerKeys.getParentPrefix(objectKeys.iterator().next());
    for (String key : objectKeys) {
      if (!key.startsWith(prefix)) {
        prefix = ReconcilerKeys.getParentPrefix(Strings.commonPrefix(prefix, key));
      }
    }
    return prefix;
  }

  /** Returns the prefix of the root of {@code row}, or the parent prefix of its siblings. */
  public static String getRootPrefix(StoredRow row) {
    return ReconcilerKeys.getParentPrefix(ReconcilerKeys.getObjectKey(row));
  }

  /**
   * Returns the parent prefix of sibling {@code objectKeys}, and for any others the start of the
   * name of their subtree row.
   */
  public static String getScope(Collection<String> objectKeys) {
    String root = getRootPrefix(objectKeys);
    return Iterables.any(objectKeys, key -> key.indexOf('/', root.length()) >= 0)
        ? getSubtreeScope(root)
        : root;
  }

  /** Returns the {@link #getScope(Collection)} of the objects of {@code row}. */
  public static String getScope(StoredRow row) {
    String name = ReconcilerKeys.getObjectKey(row);
    int separatorIndex = name.indexOf(SEPARATOR);
    return separatorIndex < 0
        ? ReconcilerKeys.getParentPrefix(name)
        : name.substring(0, separatorIndex + 1);
  }

  static String getSubtreeScope(String rootPrefix) {
    return rootPrefix + SEPARATOR;
  }

  public static boolean isSubtreeScope(String scope) {
    return scope.indexOf(SEPARATOR) >= 0;
  }

  /** Returns what stands for the object key in the row key of {@code objectKeys}. */
  public static String getRowName(String firstKey, Collection<String> objectKeys) {
    String scope = getScope(objectKeys);
    return isSubtreeScope(scope)
        ? scope + firstKey.substring(scope.length() - 1).replace('/', SEPARATOR)
        : firstKey;
  }

  /** Returns the {@code firstKey} that {@link #getRowName} was given for {@code row}. */
  static String getFirstKey(StoredRow row) {
    String name = ReconcilerKeys.getObjectKey(row);
    int separatorIndex = name.indexOf(SEPARATOR);
    return separatorIndex < 0
        ? name
        : name.substring(0, separatorIndex)
            + name.substring(separatorIndex + 1).replace(SEPARATOR, '/');
  }
}
