package io.listguard.verification.faults;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.objectstore.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;

/** A client process that starts a multipart file and never closes it. */
final class UnfinishedWriter {
  /** More than a stream buffers, so that some parts are in the store. */
  private static final int PART_COUNT = 5;

  private UnfinishedWriter() {}

  static void killDuringWrite(FaultContext context) throws IOException {
    String path = context.directory().allocatePath();
    context.directory().expectAbsent(path);
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java", UnfinishedWriter.class.getName(), path);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(context.cluster().getEnvironment());
    Process writer = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      if (writer.getInputStream().read() < 0) {
        context.findings().logEvent("the writer of " + path + " failed before it was killed");
      }
    } finally {
      writer.destroyForcibly();
    }
  }

  /** Writes the path {@code arguments[0]}, prints a line, and waits for standard input to end. */
  public static void main(String[] arguments) throws IOException {
    ListGuardClient.builder()
        .environment(System.getenv())
        .partSize(ObjectStore.MIN_PART_BYTES)
        .build()
        .create(arguments[0], CreateOptions.EXCLUSIVE)
        .write(new byte[PART_COUNT * ObjectStore.MIN_PART_BYTES + 1]);
    System.out.println();
    System.in.transferTo(OutputStream.nullOutputStream());
  }
}
