package io.listguard.verification.scale;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.verification.history.Content;
import java.util.Arrays;
import java.util.Objects;

/**
 * The expected state of a directory of numbered files that are created and deleted concurrently.
 *
 * <p>Each file has one writer at a time, and each mutation increments its version. Even versions
 * are absent and odd versions exist. A read must show a version from the one acknowledged before
 * the read started to the one requested before it ended.
 */
final class DirectoryModel {
  static final String NAME_PREFIX = "part-";
  static final long ABSENT = -1;
  static final int MAX_FILE_COUNT = 100_000_000;
  private static final int DIGIT_COUNT = 8;

  private final String path;
  private final boolean emptyFiles;
  private final byte[] requestedVersions;
  private final byte[] acknowledgedVersions;

  DirectoryModel(String path, int fileCount, boolean emptyFiles) {
    this.path = path;
    this.emptyFiles = emptyFiles;
    requestedVersions = new byte[fileCount];
    acknowledgedVersions = new byte[fileCount];
  }

  static String formatName(int fileIndex) {
    return NAME_PREFIX + Strings.padStart(Integer.toString(fileIndex), DIGIT_COUNT, '0');
  }

  String getPath() {
    return path;
  }

  String getFilePath(int fileIndex) {
    return path + "/" + formatName(fileIndex);
  }

  int getFileCount() {
    return requestedVersions.length;
  }

  /** Returns the bytes of the version of a file that has {@code length}. */
  byte[] getContent(int fileIndex, int length) {
    return new Content(Objects.hash(path, fileIndex, length), length).toBytes();
  }

  /** Returns the length of the file after the mutation, or {@link #ABSENT} for a delete. */
  synchronized long startMutation(int fileIndex) {
    return getLength(++requestedVersions[fileIndex]);
  }

  synchronized void acknowledgeMutation(int fileIndex) {
    acknowledgedVersions[fileIndex]++;
  }

  synchronized int getAcknowledgedVersion(int fileIndex) {
    return acknowledgedVersions[fileIndex];
  }

  synchronized byte[] copyAcknowledgedVersions() {
    return acknowledgedVersions.clone();
  }

  private synchronized byte[] copyRequestedVersions() {
    return requestedVersions.clone();
  }

  /** Checks the answer to a read of one file that started at {@code minVersion}. */
  synchronized void checkFile(int fileIndex, int minVersion, long length) {
    checkLength(fileIndex, minVersion, requestedVersions[fileIndex], length);
  }

  /** Checks the answer to a listing that started at {@code minVersions}. */
  void checkListing(byte[] minVersions, Iterable<ListingEntry> entries) {
    byte[] maxVersions = copyRequestedVersions();
    long[] lengths = new long[minVersions.length];
    Arrays.fill(lengths, ABSENT);
    int previousIndex = -1;
    for (ListingEntry entry : entries) {
      int fileIndex = parseName(entry.name());
      if (entry.isDirectory() || fileIndex <= previousIndex || fileIndex >= lengths.length) {
        throw ViolationException.forWrongAnswer(path + " lists the unexpected entry " + entry);
      }
      lengths[fileIndex] = entry.length();
      previousIndex = fileIndex;
    }
    for (int fileIndex = 0; fileIndex < lengths.length; fileIndex++) {
      checkLength(fileIndex, minVersions[fileIndex], maxVersions[fileIndex], lengths[fileIndex]);
    }
  }

  /** Returns a negative number unless {@code name} is a result of {@link #formatName}. */
  private static int parseName(String name) {
    Integer fileIndex = Ints.tryParse(name.substring(name.lastIndexOf('-') + 1));
    return fileIndex != null && formatName(fileIndex).equals(name) ? fileIndex : -1;
  }

  private void checkLength(int fileIndex, int minVersion, int maxVersion, long length) {
    for (int version = minVersion; version <= maxVersion; version++) {
      if (getLength(version) == length) {
        return;
      }
    }
    throw ViolationException.forWrongAnswer(
        "%s: expected %s, got %s"
            .formatted(
                getFilePath(fileIndex), formatLength(getLength(minVersion)), formatLength(length)));
  }

  private long getLength(int version) {
    return version % 2 == 0 ? ABSENT : emptyFiles ? 0 : 16L + version;
  }

  private static String formatLength(long length) {
    return length == ABSENT ? "no file" : "a file of " + length + " bytes";
  }
}
