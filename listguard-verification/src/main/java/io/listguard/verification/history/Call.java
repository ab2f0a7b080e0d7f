package io.listguard.verification.history;

import java.util.List;

/** What a client asked for. Paths are absolute and normalized. */
public sealed interface Call {
  String path();

  /** A call that changes the namespace if it succeeds. */
  sealed interface Mutation extends Call {}

  record Put(String path, Content content, boolean overwrite) implements Mutation {}

  /** Replaces the file at {@code path} only if its ETag is {@code expectedEtag}. */
  record ConditionalPut(String path, Content content, String expectedEtag) implements Mutation {}

  record CreateDirectory(String path) implements Mutation {}

  /** With {@code overwrite}, a file replaces a file and a directory replaces an empty directory. */
  record Rename(String path, String destination, boolean overwrite) implements Mutation {}

  record Delete(String path, boolean recursive) implements Mutation {}

  /** S3's delete, which succeeds whether or not {@code path} is a file, and removes only a file. */
  record DeleteObject(String path) implements Mutation {}

  /** Deletes, and then renames, as one step. None of their paths may be under another. */
  record AtomicBatch(List<Mutation> steps) implements Mutation {
    @Override
    public String path() {
      return steps.get(0).path();
    }
  }

  record Lookup(String path) implements Call {}

  record Read(String path) implements Call {}

  /** Reads all keys above {@code startAfter}. A {@code pageSize} of 0 is the server's maximum. */
  record ListDirectory(String path, boolean recursive, int pageSize, String startAfter)
      implements Call {
    public ListDirectory(String path, boolean recursive) {
      this(path, recursive, 0, "");
    }
  }
}
