package io.listguard.server.backup;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.SegmentOptions;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/** Encodes, stores and reads the content of a {@link BackupSegment}. */
record SegmentStore(BackupConnection connection) {
  static final String PREFIX = BucketBackups.PREFIX + "segments/";

  private static final int COMPRESSION_LEVEL = 1;

  /** Far above the size of any segment that a worker writes. */
  private static final int MAX_BYTE_COUNT = 64 << 20;

  interface ContentWriter {
    /** Writes length-delimited pages. */
    void writePages(OutputStream output) throws IOException;
  }

  /** Each call has a key of its own, so an object is never replaced by a repeated task. */
  BackupSegment.Builder writeSegment(SegmentOptions options, ContentWriter writer)
      throws IOException {
    ByteString.Output compressed = ByteString.newOutput();
    try (var output =
        new BufferedOutputStream(
            new ZstdOutputStreamNoFinalizer(compressed, COMPRESSION_LEVEL),
            BackupReader.BUFFER_BYTES)) {
      writer.writePages(output);
    }
    ByteString content = compressed.toByteString();
    var segment =
        BackupSegment.newBuilder().setByteCount(content.size()).setSha256(hashContent(content));
    if (!options.getInBucket()) {
      return segment.setContent(content);
    }
    String key = PREFIX + UUID.randomUUID();
    ByteBuffer bytes = ByteBuffer.wrap(content.toByteArray());
    connection.callStore(store -> store.putObject(key, bytes, ObjectMetadata.EMPTY, null));
    return segment.setObjectKey(key);
  }

  /** Returns whether {@code options} has a base with that source, whose object still exists. */
  boolean hasBase(SegmentOptions options, ByteString sourceFingerprint) throws IOException {
    BackupSegment base = options.getBase();
    if (!base.hasObjectKey() || !base.getSourceFingerprint().equals(sourceFingerprint)) {
      return false;
    }
    String key = checkKey(base);
    return options.getBaseIsRecent()
        || BucketContents.findHead(connection, key)
            .filter(head -> head.summary().size() == base.getByteCount())
            .isPresent();
  }

  void readPages(BackupSegment segment, BackupReader.PageVisitor visitor) throws IOException {
    try (var input =
        new BufferedInputStream(
            new ZstdInputStreamNoFinalizer(readContent(segment).newInput()),
            BackupReader.BUFFER_BYTES)) {
      BackupReader.readPages(input, visitor);
    }
  }

  /** Throws unless the content has the segment's checksum. */
  @CanIgnoreReturnValue
  ByteString readContent(BackupSegment segment) throws IOException {
    ByteString content = segment.hasObjectKey() ? readObject(segment) : segment.getContent();
    if (!hashContent(content).equals(segment.getSha256())) {
      throw new IOException("The backup's segment '" + segment.getObjectKey() + "' is damaged");
    }
    return content;
  }

  private ByteString readObject(BackupSegment segment) throws IOException {
    String key = checkKey(segment);
    var bytes = new byte[segment.getByteCount()];
    try {
      connection.callStore(store -> store.readObject(key, null, 0, ByteBuffer.wrap(bytes)));
    } catch (IOException e) {
      throw new IOException("Cannot read the backup's segment '" + key + "': " + e.getMessage(), e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static String checkKey(BackupSegment segment) throws IOException {
    if (!segment.getObjectKey().startsWith(PREFIX)
        || segment.getByteCount() < 1
        || segment.getByteCount() > MAX_BYTE_COUNT) {
      throw new IOException(
          "A segment needs an object_key under %s and a byte_count from 1 to %d"
              .formatted(PREFIX, MAX_BYTE_COUNT));
    }
    return segment.getObjectKey();
  }

  private static ByteString hashContent(ByteString content) {
    Hasher hasher = Hashing.sha256().newHasher();
    content.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return toBytes(hasher);
  }

  static ByteString toBytes(Hasher hasher) {
    return UnsafeByteOperations.unsafeWrap(hasher.hash().asBytes());
  }

  /** Returns the segment of subtrees or of owned keys that {@code page} has, if any. */
  static Optional<BackupSegment> findSegment(BackupPage page) {
    if (page.hasSegment()) {
      return Optional.of(page.getSegment());
    }
    return page.getRows().hasOwnedKeySegment()
        ? Optional.of(page.getRows().getOwnedKeySegment())
        : Optional.empty();
  }
}
