package io.listguard.verification.scale;

import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.ListingCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The sum of a 64-bit hash of each entry's name, type and length. It allocates nothing per entry.
 */
final class ListingDigest {
  static final long DIRECTORY_LENGTH = -1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ListingDigest() {}

  static long hashListing(Listing listing) {
    long digest = 0;
    for (ListingCursor cursor = listing.openCursor(); cursor.advance(); ) {
      digest +=
          hashEntry(
              cursor.getNameBytes(),
              cursor.getNameLength(),
              cursor.isDirectory() ? DIRECTORY_LENGTH : cursor.getLength());
    }
    return digest;
  }

  static long hashEntry(String name, long length) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return hashEntry(bytes, bytes.length, length);
  }

  private static long hashEntry(byte[] name, int nameLength, long length) {
    long hash = mix(length << 11 | nameLength);
    int offset = 0;
    for (; offset + Long.BYTES <= nameLength; offset += Long.BYTES) {
      hash = mix(hash ^ (long) WORDS.get(name, offset));
    }
    long tail = 0;
    for (; offset < nameLength; offset++) {
      tail = tail << 8 | (name[offset] & 0xff);
    }
    return mix(mix(hash ^ tail));
  }

  private static long mix(long value) {
    long product = value * 0x9e3779b97f4a7c15L;
    return product ^ product >>> 32;
  }
}
