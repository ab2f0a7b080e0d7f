package io.listguard.hadoop;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.EnumSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/** ListGuard for {@code FileContext}. It replaces the defaults that check first and then act. */
public final class ListGuardFs extends DelegateToFileSystem {
  private final ListGuardFileSystem fileSystem;

  public ListGuardFs(URI uri, Configuration configuration) throws IOException, URISyntaxException {
    super(
        uri,
        new ListGuardFileSystem(ClientSettings::getSharedClient),
        configuration,
        uri.getScheme(),
        false);
    fileSystem = (ListGuardFileSystem) fsImpl;
  }

  @Override
  public FSDataOutputStream createInternal(
      Path path,
      EnumSet<CreateFlag> flags,
      FsPermission permission,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress,
      Options.ChecksumOpt checksum,
      boolean createParents)
      throws IOException {
    return fileSystem.createStream(path, flags, createParents);
  }

  @Override
  public void mkdir(Path path, FsPermission permission, boolean createParents) throws IOException {
    fileSystem.createDirectory(path, createParents);
  }

  @Override
  public void renameInternal(Path source, Path destination, boolean overwrite) throws IOException {
    fileSystem.rename(
        source, destination, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return fileSystem.listStatusIterator(path);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path) throws IOException {
    return FileContextListing.listLocatedStatus(fileSystem, path);
  }

  @Override
  public Path createSnapshot(Path path, @Nullable String snapshotName) throws IOException {
    return fileSystem.createSnapshot(path, snapshotName);
  }

  @Override
  public void deleteSnapshot(Path path, String snapshotName) throws IOException {
    fileSystem.deleteSnapshot(path, snapshotName);
  }

  /** The client validates names, and allows the colon that Hadoop's default refuses. */
  @Override
  public boolean isValidName(String path) {
    return true;
  }
}
