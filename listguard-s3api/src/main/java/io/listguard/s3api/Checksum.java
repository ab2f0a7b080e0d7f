package io.listguard.s3api;

import com.google.common.base.Ascii;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The checksum algorithms that are verified, by their names in S3. */
@SuppressWarnings({"deprecation", "ImmutableEnumChecker"}) // S3 prescribes MD5 and SHA-1.
enum Checksum {
  CRC32(() -> new HashDigest(Hashing.crc32())),
  CRC32C(() -> new HashDigest(Hashing.crc32c())),
  CRC64NVME(Crc64Nvme::new),
  MD5(() -> new HashDigest(Hashing.md5())),
  SHA1(() -> new HashDigest(Hashing.sha1())),
  SHA256(() -> new HashDigest(Hashing.sha256())),
  SHA512(() -> new HashDigest(Hashing.sha512()));

  static final List<String> HEADERS = Stream.of(values()).map(Checksum::getHeaderName).toList();
  static final String ALGORITHM_PATTERN =
      Stream.of(values()).map(Checksum::name).collect(Collectors.joining("|", "(?i)", ""));

  /** One computation. */
  interface Digest {
    void update(byte[] bytes, int offset, int length);

    /** Returns the checksum, with a CRC in big-endian order. */
    byte[] finish();
  }

  private record HashDigest(Hasher hasher) implements Digest {
    HashDigest(HashFunction function) {
      this(function.newHasher());
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
      hasher.putBytes(bytes, offset, length);
    }

    @Override
    public byte[] finish() {
      HashCode hash = hasher.hash();
      return hash.bits() == Integer.SIZE ? Ints.toByteArray(hash.asInt()) : hash.asBytes();
    }
  }

  private final Supplier<Digest> factory;
  private final String headerName = "x-amz-checksum-" + Ascii.toLowerCase(name());

  Checksum(Supplier<Digest> factory) {
    this.factory = factory;
  }

  Digest createDigest() {
    return factory.get();
  }

  String getHeaderName() {
    return headerName;
  }

  String getElementName() {
    return "Checksum" + name();
  }
}
