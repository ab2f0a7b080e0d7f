package io.listguard.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that hold secrets. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Atomically replaces {@code file} by one that only its owner can read. */
  static void writeText(Path file, String text) throws IOException {
    Path directory = Files.createDirectories(file.resolveSibling(""));
    Path temporary = Files.createTempFile(directory, null, null);
    Files.writeString(temporary, text, StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
