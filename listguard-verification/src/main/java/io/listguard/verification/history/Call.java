package io.listguard.verification.history;

/** What a client asked for. Paths are absolute and normalized. */
public sealed interface Call {
  String path();

  /** A call that changes the namespace if it succeeds. */
  sealed interface Mutation extends Call {}

  record Put(String path, Content content, boolean overwrite) implements Mutation {}

  record CreateDirectory(String path) implements Mutation {}

  /** With {@code overwrite}, a file replaces a file and a directory replaces an empty directory. */
  record Rename(String path, String destination, boolean overwrite) implements Mutation {}

  record Delete(String path, boolean recursive) implements Mutation {}

  record Lookup(String path) implements Call {}

  record Read(String path) implements Call {}

  record ListDirectory(String path, boolean recursive) implements Call {}
}
