package io.listguard.server.namespace;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;

/** The errors that describe the state of one path. */
public final class NamespaceErrors {
  private NamespaceErrors() {}

  public static RequestException create(ErrorCode code, NamespacePath path) {
    String description =
        switch (code) {
          case NOT_FOUND -> "No such file or directory";
          case ALREADY_EXISTS -> "Path already exists";
          case NOT_A_DIRECTORY -> "Not a directory";
          case IS_A_DIRECTORY -> "Is a directory";
          case DIRECTORY_NOT_EMPTY -> "Directory is not empty";
          case PRECONDITION_FAILED -> "File does not have the expected ETag";
          default ->
              throw new IllegalArgumentException("code " + code + " does not describe a path");
        };
    return new RequestException(code, description + ": " + path);
  }
}
