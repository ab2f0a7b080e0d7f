package io.listguard.protocol.listing;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;

/** The blocks of a listing reply do not follow the format. */
public final class MalformedBlockException extends RequestException {
  private MalformedBlockException(String problem) {
    super(ErrorCode.INTERNAL, "Malformed listing block: " + problem);
  }

  public static void checkFormat(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedBlockException(problem);
    }
  }
}
