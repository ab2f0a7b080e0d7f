package io.listguard.server.backup;

import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the object that has the bytes of a backup's file now. The reconciler may have copied a file
 * that was not at its natural key: to that key, directly or through a staging key.
 */
record FileLocator(BucketContents bucket) {
  /** Returns the entry for a file that was at the key of {@code object}. */
  Entry followObject(Entry file, ObjectSummary object) throws IOException {
    // A backup can have a switch to a copy that was made after its timestamp.
    boolean rewritten =
        object.lastModified().getEpochSecond() > file.getFile().getCopyEpochSecond()
            && bucket.isWrittenAfterBackup(object);
    return !rewritten && hasContent(object, file.getFile())
        ? switchToObject(file, object)
        : toFile(object);
  }

  /**
   * Returns the entry for a file that was renamed back to the key of {@code object}, which a direct
   * writer wrote meanwhile. Without a fallback copy, the file has no other bytes.
   */
  Entry locateReturned(Entry file, ObjectSummary object) throws IOException {
    bucket.addOwnedSecond(object.key(), StoreView.getObjectSecond(file));
    ObjectSummary staged = bucket.takeStagedCopy(CopyOrigin.ofFile(file));
    return staged == null ? followObject(file, object) : switchToObject(file, staged);
  }

  /**
   * Returns the entry for a file that was waiting for its copy, or null if it is gone.
   *
   * @param object is at the file's natural key
   * @param position that of the file in the backup
   */
  @Nullable Entry locateDisplaced(Entry file, @Nullable ObjectSummary object, Position position)
      throws IOException {
    long renameSecond = position.parent().getRenameSecond(file);
    bucket.addOwnedSecond(
        file.getFile().getObjectKey(), Math.max(renameSecond, StoreView.getObjectSecond(file)));
    Entry source = findSource(file, renameSecond, KeyAbsence.find(position, file));
    if (object == null) {
      return source;
    }
    boolean later = bucket.isWrittenAfterBackup(object);
    if (!later && bucket.isSourceKey(object.key())) {
      return source;
    }
    // A later object may be an overwrite with the same bytes and other attributes.
    if (!later && source == null && hasContent(object, file.getFile())) {
      return switchToObject(file, object);
    }
    Optional<ObjectHead> copy = bucket.findHead(object).filter(BackupSupport::isWrittenByListGuard);
    if (copy.isPresent() && isCopyOf(file, copy.get(), source == null && !later)) {
      return switchToObject(file, object);
    }
    // A direct writer's object only blocks the copy, as it did in the old cluster.
    return later && (copy.isPresent() || source == null) ? toFile(object) : source;
  }

  private boolean isCopyOf(Entry file, ObjectHead copy, boolean hasNoOtherObject) {
    return copy.summary().size() == file.getFile().getLength()
        && (bucket.hasCopyOrigins()
            ? CopyOrigin.ofFile(file).matchesStamp(copy)
            : hasNoOtherObject || hasContent(copy.summary(), file.getFile()));
  }

  private @Nullable Entry findSource(Entry file, long renameSecond, KeyAbsence absence)
      throws IOException {
    FileEntry backedUp = file.getFile();
    ObjectSummary source = bucket.findUnreferenced(backedUp.getObjectKey());
    // A fallback copy may have read a stale version.
    ObjectSummary staged =
        source != null && isRenamedOverwrite(source, file, renameSecond, absence)
            ? null
            : bucket.takeStagedCopy(CopyOrigin.ofFile(file));
    if (staged != null) {
      return switchToObject(file, staged);
    }
    if (backedUp.getObjectKey().isEmpty()
        || (source != null && source.key().startsWith(BackupSupport.STAGING_PREFIX))) {
      return file;
    }
    if (source == null && !backedUp.getObjectKey().startsWith(BackupSupport.STAGING_PREFIX)) {
      ObjectSummary unlisted = bucket.findUnlistedObject(backedUp.getObjectKey());
      source = unlisted == null || bucket.isWrittenAfterBackup(unlisted) ? null : unlisted;
    }
    // A rename takes along a direct overwrite that precedes it.
    if (source != null
        && (hasContent(source, backedUp)
            || source.lastModified().getEpochSecond() <= renameSecond)) {
      Entry.Builder renamed =
          (hasContent(source, backedUp) ? switchToObject(file, source) : toFile(source))
              .toBuilder();
      renamed.getFileBuilder().setRenameEpochSecond(renameSecond);
      return renamed.build();
    }
    staged = bucket.hasCopyOrigins() ? null : bucket.takeStagedCopy(backedUp.getEtag());
    return staged == null
        ? findCopiedOverwrite(file, renameSecond, absence)
        : switchToObject(file, staged);
  }

  /**
   * Returns whether {@code object}, at the old key of {@code file}, replaced it before its rename.
   */
  private static boolean isRenamedOverwrite(
      ObjectSummary object, Entry file, long renameSecond, KeyAbsence absence) {
    long second = object.lastModified().getEpochSecond();
    return !object.key().startsWith(BackupSupport.STAGING_PREFIX)
        && !hasContent(object, file.getFile())
        && second >= StoreView.getObjectSecond(file)
        && second <= renameSecond
        && !absence.contains(second);
  }

  /**
   * Returns the entry for a staged copy of a direct overwrite that preceded the rename of {@code
   * file}, and that its entry does not have yet. Such a copy has the overwrite's origin.
   */
  private @Nullable Entry findCopiedOverwrite(Entry file, long renameSecond, KeyAbsence absence) {
    return FallbackCopies.selectForFile(
            bucket.getFallbackCopies(file.getFile().getObjectKey()), file, renameSecond, absence)
        .map(copy -> toFile(FallbackCopies.toSourceSummary(copy)))
        .flatMap(
            overwrite ->
                Optional.ofNullable(bucket.takeStagedCopy(CopyOrigin.ofFile(overwrite)))
                    .map(staged -> switchToObject(overwrite, staged)))
        .orElse(null);
  }

  private static boolean hasContent(ObjectSummary object, FileEntry file) {
    return object.etag().equals(file.getEtag())
        || object.etag().equals(file.getObjectEtag())
        || (object.size() == 0 && file.getLength() == 0);
  }

  static Entry toFile(ObjectSummary object) {
    return StoreView.toFile(object, ObjectMetadata.EMPTY);
  }

  /** Returns the entry for an object that may be at a staging key. */
  static Entry toOrphan(ObjectHead head) {
    return switchToObject(StoreView.toFile(head.summary(), head.metadata()), head.summary());
  }

  /**
   * Keeps the attributes of {@code file}. At a staging key, a stored ETag makes a copy read the
   * store's.
   */
  private static Entry switchToObject(Entry file, ObjectSummary object) {
    boolean redundantEtag =
        object.etag().equals(file.getFile().getEtag())
            && !object.key().startsWith(BackupSupport.STAGING_PREFIX);
    long second = object.lastModified().getEpochSecond();
    Entry.Builder switched = file.toBuilder();
    switched
        .getFileBuilder()
        .setObjectKey(object.key())
        .setObjectEtag(redundantEtag ? "" : object.etag());
    if (!object.key().equals(file.getFile().getObjectKey())) {
      switched.getFileBuilder().setCopyEpochSecond(second);
    }
    return switched.build();
  }
}
