package io.listguard.hadoop;

/** Identifies the Hadoop classes that a file system cannot replace and must serve differently. */
final class CallStack {
  private static final int MAX_DEPTH = 12;

  private CallStack() {}

  static boolean hasCaller(String classNamePrefix) {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(MAX_DEPTH)
                    .anyMatch(frame -> frame.getClassName().startsWith(classNamePrefix)));
  }
}
