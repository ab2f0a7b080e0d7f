package io.listguard.hadoop;

import io.listguard.client.FileInfo;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.ListingCursor;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** Creates statuses. The index stores no owner or mode, so every entry belongs to the caller. */
record StatusFactory(String owner, long blockSize) {
  private static final FsPermission FILE_PERMISSION = FsPermission.createImmutable((short) 0666);
  private static final FsPermission DIRECTORY_PERMISSION =
      FsPermission.createImmutable((short) 0777);

  FileStatus createStatus(Path path, FileInfo info) {
    return createStatus(path, info.isDirectory(), info.length(), info.modificationTimeMillis());
  }

  private FileStatus createStatus(Path path, boolean isDirectory, long length, long timeMillis) {
    FsPermission permission = isDirectory ? DIRECTORY_PERMISSION : FILE_PERMISSION;
    return new FileStatus(
        length, isDirectory, 1, blockSize, timeMillis, 0, permission, owner, owner, path);
  }

  /** Decodes each entry when it is requested. */
  Iterator<FileStatus> iterateListing(Path qualifiedPath, Listing listing) {
    var children = new ChildPaths(qualifiedPath);
    ListingCursor cursor = listing.openCursor();
    return new Iterator<>() {
      private boolean hasEntry = cursor.advance();

      @Override
      public boolean hasNext() {
        return hasEntry;
      }

      @Override
      public FileStatus next() {
        if (!hasEntry) {
          throw new NoSuchElementException("The listing of " + qualifiedPath + " has ended");
        }
        Path path =
            listing.isFile()
                ? qualifiedPath
                : children.resolveName(cursor.getNameBytes(), cursor.getNameLength());
        FileStatus status =
            createStatus(
                path, cursor.isDirectory(), cursor.getLength(), cursor.getModificationTimeMillis());
        hasEntry = cursor.advance();
        return status;
      }
    };
  }
}
