package io.listguard.protocol;

import com.google.common.base.Ascii;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Grant;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Right;

/** Evaluates the grants of a principal. */
public final class Grants {
  /** The access key id of a token is this prefix and the token id. */
  public static final String ACCESS_KEY_PREFIX = "LGAK";

  private Grants() {}

  /**
   * Throws {@code PERMISSION_DENIED} unless {@code path} is at or under a path with the {@code
   * required} right or, with {@code allowAncestors}, above one. The write right on a path also
   * covers the {@link JobDirectories} of that path.
   */
  public static void checkPath(
      Principal principal, Right required, NamespacePath path, boolean allowAncestors) {
    for (Grant grant : principal.getGrantsList()) {
      NamespacePath granted = NamespacePath.parse(grant.getPath());
      if (includesRight(grant, required)
          && (path.startsWith(granted) || (allowAncestors && granted.startsWith(path)))) {
        return;
      }
      if (includesRight(grant, Right.RIGHT_WRITE)
          && required != Right.RIGHT_ADMIN
          && JobDirectories.isStagedFor(path, granted)) {
        return;
      }
    }
    throw new RequestException(
        ErrorCode.PERMISSION_DENIED,
        "Token '%s' has no %s right on %s"
            .formatted(principal.getName(), formatRight(required), path));
  }

  /** Returns {@code read}, {@code write} or {@code admin}. */
  public static String formatRight(Right right) {
    return Ascii.toLowerCase(right.name().replace("RIGHT_", ""));
  }

  public static boolean includesRight(Grant grant, Right required) {
    return grant.getRightValue() >= required.getNumber();
  }
}
