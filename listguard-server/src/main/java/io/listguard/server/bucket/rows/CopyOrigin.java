package io.listguard.server.bucket.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.listguard.objectstore.ObjectHead;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.namespace.StoreView;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Names the object that a copy descends from, so that a restore finds the copies that were made
 * after its backup. A copy's ETag cannot, because it may differ from that of its source. A copy at
 * a staging key has the origin in its key, and every copy has half of it in its stamp.
 */
public record CopyOrigin(long hash) {
  private static final long STAMP_MASK = -1L << Integer.SIZE;

  /** Returns the origin of the copies of {@code entry}. It does not change at a staging key. */
  public static CopyOrigin ofFile(Entry entry) {
    FileEntry file = entry.getFile();
    return ofStagingKey(file.getObjectKey())
        .orElseGet(
            () ->
                new CopyOrigin(
                    Hashing.murmur3_128()
                        .newHasher()
                        .putString(
                            file.getObjectKey() + "\0" + StoreView.getObjectEtag(file), UTF_8)
                        .putLong(
                            file.getObjectKey().isEmpty() ? entry.getModificationTimeMillis() : 0)
                        .hash()
                        .asLong()));
  }

  /** Returns nothing unless a reconciler, of any cluster, made {@code key}. */
  public static Optional<CopyOrigin> ofStagingKey(String key) {
    return StagingKeys.parseUnleasedKey(key).map(CopyOrigin::new);
  }

  public long createClaimId(RandomGenerator random) {
    return (hash & STAMP_MASK) | Integer.toUnsignedLong(random.nextInt());
  }

  public boolean matchesStamp(ObjectHead head) {
    return parseStampedHalf(head).equals(Optional.of(toStampedHalf()));
  }

  public CopyOrigin toStampedHalf() {
    return new CopyOrigin(hash & STAMP_MASK);
  }

  /** Returns the {@link #toStampedHalf} of the origin of a copy. */
  public static Optional<CopyOrigin> parseStampedHalf(ObjectHead head) {
    return Optional.ofNullable(head.metadata().userMetadata().get(ObjectWriter.STAMP_NAME))
        .filter(stamp -> stamp.matches("[0-9a-f]{1,16}"))
        .map(stamp -> new CopyOrigin(Long.parseUnsignedLong(stamp, 16)).toStampedHalf());
  }
}
