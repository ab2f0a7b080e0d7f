package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Units;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.UploadPage.PendingUpload;
import io.listguard.objectstore.UploadedPart;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.DirectoryStateRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The backup files in the guarded bucket. */
public record BucketBackups(BackupConnection connection) {
  /** Starts a location in the bucket on the command line. */
  public static final String SCHEME = "bucket:";

  /** {@link SegmentCollector} relies on it. */
  static final Duration MAX_DURATION = Duration.ofHours(12);

  static final String PREFIX = NamespacePath.RESERVED_NAME + "/backups/";
  private static final int PART_BYTES = 64 << 20;
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'listguard-'uuuuMMdd'T'HHmmss.SSS'Z.backup'")
          .withZone(ZoneOffset.UTC);

  /** A complete backup, with the store's date of its object. */
  public record StoredBackup(String name, Instant date) {}

  /** Writes the content of an upload, and returns a count for the caller. */
  public interface ContentWriter {
    long writeContent(OutputStream output) throws IOException;
  }

  public static String formatName(Instant time) {
    return NAME_FORMAT.format(time);
  }

  /** Returns the backups that the store lists, oldest first. */
  public List<StoredBackup> listBackups() throws IOException {
    return listObjects(PREFIX).stream()
        .filter(object -> object.key().endsWith(".backup"))
        .map(BucketBackups::toBackup)
        .sorted(Comparator.comparing(StoredBackup::date).thenComparing(StoredBackup::name))
        .toList();
  }

  /** Returns the objects directly under {@code prefix}. */
  List<ObjectSummary> listObjects(String prefix) throws IOException {
    List<ObjectSummary> objects = new ArrayList<>();
    connection.callStore(
        store ->
            ListPages.visit(
                store::listObjects,
                ListRequest.ofDirectory(prefix),
                page -> {
                  objects.addAll(page.objects());
                  return completedFuture(true);
                }));
    return objects;
  }

  /**
   * Writes a backup that shares the unchanged segments of the newest listed one, which is its base.
   * Returns the number of entries.
   */
  @CanIgnoreReturnValue
  public long writeBackup(String name) throws IOException {
    Instant deadline = connection.callStore(ObjectStore::readClock).plus(MAX_DURATION);
    Optional<Base> base = readBase();
    return uploadBackup(
        name,
        output -> {
          long entryCount =
              BackupWriter.writeBackup(
                  connection, output, base.map(Base::segments).orElseGet(SegmentCatalog::new));
          if (connection.callStore(ObjectStore::readClock).isAfter(deadline)) {
            throw new IOException(
                "The backup took more than " + Units.formatDuration(MAX_DURATION));
          }
          if (base.isPresent()
              && BucketContents.findHead(connection, PREFIX + base.get().name()).isEmpty()) {
            throw new IOException(
                SCHEME + base.get().name() + " was deleted while this backup shared its segments");
          }
          return entryCount;
        });
  }

  private record Base(String name, SegmentCatalog segments) {}

  /** The ids and timestamps of another cluster's backup say nothing about this cluster. */
  private Optional<Base> readBase() throws IOException {
    List<StoredBackup> backups = listBackups();
    if (backups.isEmpty()) {
      return Optional.empty();
    }
    long incarnation = BackupWriter.beginBackup(connection).getIncarnation();
    var base = new Base(backups.get(backups.size() - 1).name(), new SegmentCatalog());
    try {
      BackupHeader header = readBackup(base.name(), base.segments()::addPage);
      return header.getIncarnation() == incarnation ? Optional.of(base) : Optional.empty();
    } catch (IOException e) {
      connection.reportProgress("Sharing no segment with " + SCHEME + base.name() + ": " + e);
      return Optional.empty();
    }
  }

  @CanIgnoreReturnValue
  BackupHeader readBackup(String name, BackupReader.PageVisitor visitor) throws IOException {
    try (InputStream input = openBackup(name)) {
      return BackupReader.readStream(input, SCHEME + name, visitor);
    }
  }

  /** Returns and reports the name of the newest listed backup. */
  public String findLatestName() throws IOException {
    List<StoredBackup> backups = listBackups();
    if (backups.isEmpty()) {
      throw new IOException("The bucket lists no backup under " + PREFIX);
    }
    String name = backups.get(backups.size() - 1).name();
    connection.reportProgress("The latest backup is " + SCHEME + name);
    return name;
  }

  private static StoredBackup toBackup(ObjectSummary object) {
    return new StoredBackup(object.key().substring(PREFIX.length()), object.lastModified());
  }

  /** Buffers one part at a time. The object exists only if {@code content} has returned. */
  @CanIgnoreReturnValue
  public long uploadBackup(String name, ContentWriter content) throws IOException {
    MultipartUpload upload =
        connection.callStore(
            store -> store.createUpload(PREFIX + name, ObjectMetadata.EMPTY, null));
    try {
      var output = new PartStream(connection, upload);
      long result = content.writeContent(output);
      output.completeUpload();
      return result;
    } catch (IOException | RuntimeException e) {
      try {
        connection.callStore(store -> store.abortUpload(upload, null));
      } catch (IOException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private static final class PartStream extends OutputStream {
    private final BackupConnection connection;
    private final MultipartUpload upload;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<UploadedPart> parts = new ArrayList<>();

    PartStream(BackupConnection connection, MultipartUpload upload) {
      this.connection = connection;
      this.upload = upload;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int start = offset, end = offset + length; start < end; ) {
        if (buffer.size() == PART_BYTES) {
          uploadPart();
        }
        int byteCount = Math.min(end - start, PART_BYTES - buffer.size());
        buffer.write(bytes, start, byteCount);
        start += byteCount;
      }
    }

    private void uploadPart() throws IOException {
      ByteBuffer content = ByteBuffer.wrap(buffer.toByteArray());
      parts.add(
          connection.callStore(store -> store.uploadPart(upload, parts.size() + 1, content, null)));
      buffer.reset();
    }

    void completeUpload() throws IOException {
      uploadPart();
      connection.callStore(store -> store.completeUpload(upload, parts, null));
    }
  }

  /** Aborts the uploads of backups whose names start with {@code namePrefix}. */
  void abortUploads(String namePrefix) throws IOException {
    requireOwnership();
    for (PendingUpload pending :
        connection.callStore(store -> store.listUploads(PREFIX + namePrefix, null)).uploads()) {
      requireOwnership();
      connection.callStore(store -> store.abortUpload(pending.upload(), null));
    }
  }

  void deleteBackup(String name) throws IOException {
    deleteObject(PREFIX + name);
  }

  void deleteObject(String key) throws IOException {
    requireOwnership();
    connection.callStore(store -> store.deleteObject(key, null));
  }

  /** A replaced cluster, which refuses every read, must not touch its successor's backups. */
  private void requireOwnership() throws IOException {
    connection.sendRequest(
        BackupRequest.newBuilder()
            .setReadDirectoryStates(DirectoryStateRequest.getDefaultInstance()));
  }

  /** The file still needs its segments in the bucket. */
  public void downloadFile(String name, Path file) throws IOException {
    try (InputStream input = openBackup(name);
        OutputStream output = Files.newOutputStream(file)) {
      input.transferTo(output);
    }
  }

  private InputStream openBackup(String name) throws IOException {
    ObjectSummary object = connection.callStore(store -> store.headObject(PREFIX + name)).summary();
    if (object.size() == 0) {
      throw new IOException(SCHEME + name + " is empty");
    }
    return connection.callStore(
        store -> store.openObject(object.key(), object.etag(), 0, object.size()));
  }
}
