package io.listguard.client;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import java.util.Map;

/**
 * The attributes of a file or directory.
 *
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
        file.getUserMetadataMap());
  }
}
