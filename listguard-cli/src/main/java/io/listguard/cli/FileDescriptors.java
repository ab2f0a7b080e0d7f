package io.listguard.cli;

import com.google.common.base.Splitter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes the local paths that name a file descriptor. */
final class FileDescriptors {
  private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/(dev|proc/.+)/fd/\\d+");

  /** The descriptors that were open before the JVM started, as bin/listguard lists them. */
  private static final String INHERITED_PROPERTY = "listguard.inherited-descriptors";

  private FileDescriptors() {}

  /**
   * Returns the descriptor to which the existing {@code local} leads, such as /proc/1/fd/1. Throws
   * if the JVM itself has opened it.
   */
  static Optional<Path> findDescriptor(Path local) throws IOException {
    Path path = local.toAbsolutePath();
    while (true) {
      path = path.resolveSibling("").toRealPath().resolve(path.getFileName());
      if (DESCRIPTOR_PATH.matcher(path.toString()).matches()) {
        if (isOpenedByJvm(path)) {
          throw new FileSystemException(local.toString(), null, "The descriptor is not open");
        }
        return Optional.of(path);
      }
      if (!Files.isSymbolicLink(path)) {
        return Optional.empty();
      }
      path = path.resolveSibling(Files.readSymbolicLink(path));
    }
  }

  private static boolean isOpenedByJvm(Path descriptor) throws IOException {
    return belongsToLaunchedJvm(descriptor) && !isInherited(descriptor);
  }

  private static boolean belongsToLaunchedJvm(Path descriptor) throws IOException {
    return System.getProperty(INHERITED_PROPERTY) != null
        && descriptor.startsWith(Path.of("/dev/fd").toRealPath().resolveSibling(""));
  }

  static boolean isInherited(Path descriptor) throws IOException {
    return belongsToLaunchedJvm(descriptor)
        && Splitter.on(',')
            .splitToList(System.getProperty(INHERITED_PROPERTY, ""))
            .contains(String.valueOf(descriptor.getFileName()));
  }

  /** Returns an unbuffered stream that shares the offset of the inherited {@code descriptor}. */
  static OutputStream openInherited(Path descriptor) throws IOException {
    try {
      Constructor<FileDescriptor> constructor =
          FileDescriptor.class.getDeclaredConstructor(int.class);
      constructor.setAccessible(true);
      return new FileOutputStream(
          constructor.newInstance(Integer.parseInt(String.valueOf(descriptor.getFileName()))));
    } catch (ReflectiveOperationException e) {
      throw new IOException("Cannot write to " + descriptor, e);
    }
  }
}
