package io.listguard.client;

import com.google.common.collect.Maps;
import io.listguard.protocol.ClaimStamp;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import java.util.Map;

/**
 * What the index knows of a file or directory. It may lack the content type and user metadata of a
 * file that was written directly to the store, which {@link OpenFile#readMetadata} returns.
 *
 * @param modificationTimeMillis for a directory, when a client created it, or 0 if it was found in
 *     the store. See {@link DirectoryTimes}.
 * @param etag without quotes. It never changes, and is empty for a directory.
 * @param contentType empty if none was given
 */
public record FileInfo(
    String path,
    boolean isDirectory,
    long length,
    long modificationTimeMillis,
    String etag,
    String contentType,
    Map<String, String> userMetadata) {

  static FileInfo of(NamespacePath path, Entry entry) {
    FileEntry file = entry.getFile();
    return new FileInfo(
        path.toString(),
        entry.hasDirectory(),
        file.getLength(),
        entry.getModificationTimeMillis(),
        file.getEtag(),
        file.getContentType(),
        removeStamp(file.getUserMetadataMap()));
  }

  /** The reconciler's stamp identifies one of its writes, and is no attribute of the file. */
  static Map<String, String> removeStamp(Map<String, String> userMetadata) {
    return userMetadata.containsKey(ClaimStamp.NAME)
        ? Map.copyOf(Maps.filterKeys(userMetadata, name -> !name.equals(ClaimStamp.NAME)))
        : userMetadata;
  }
}
