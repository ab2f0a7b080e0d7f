package io.listguard.server.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Reads a file of {@link BackupWriter}. The checksum is verified after the last page. */
final class BackupReader {
  static final int FORMAT_VERSION = 3;
  static final int BUFFER_BYTES = 1 << 16;

  interface PageVisitor {
    void visitPage(BackupPage page) throws IOException;
  }

  private BackupReader() {}

  /** Reads the whole file, and returns its header if it is undamaged. */
  static BackupHeader verifyFile(Path file) throws IOException {
    try {
      return readFile(file, page -> {});
    } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
      throw new IOException(file + " is damaged or is not a backup: " + e, e);
    }
  }

  @CanIgnoreReturnValue
  static BackupHeader readFile(Path file, PageVisitor visitor) throws IOException {
    try (var compressed = Files.newInputStream(file)) {
      return readStream(compressed, file.toString(), visitor);
    }
  }

  /** Closes {@code compressed}. {@code name} is for messages. */
  static BackupHeader readStream(InputStream compressed, String name, PageVisitor visitor)
      throws IOException {
    try (var input = new BufferedInputStream(new GZIPInputStream(compressed, BUFFER_BYTES))) {
      BackupHeader header = BackupHeader.parseDelimitedFrom(input);
      if (header == null
          || header.getFormatVersion() < 1
          || header.getFormatVersion() > FORMAT_VERSION) {
        throw new IOException(name + " is not a backup of format version 1 to " + FORMAT_VERSION);
      }
      readPages(input, visitor);
      return header;
    }
  }

  static void readPages(InputStream input, PageVisitor visitor) throws IOException {
    for (BackupPage page; (page = BackupPage.parseDelimitedFrom(input)) != null; ) {
      visitor.visitPage(page);
    }
  }
}
