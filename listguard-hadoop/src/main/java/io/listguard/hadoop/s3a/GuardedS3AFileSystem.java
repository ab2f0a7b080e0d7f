package io.listguard.hadoop.s3a;

import io.listguard.hadoop.CommitterDefaults;
import io.listguard.hadoop.GuardedPaths;
import io.listguard.hadoop.ListGuardFileSystem;
import java.io.IOException;
import java.net.URI;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FSDataOutputStreamBuilder;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.impl.OpenFileParameters;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.S3AStorageStatistics;
import org.apache.hadoop.fs.s3a.WriteOperationHelper;
import org.apache.hadoop.fs.s3a.impl.StoreContext;
import org.apache.hadoop.fs.store.EtagChecksum;
import org.apache.hadoop.security.token.DelegationTokenIssuer;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/**
 * The value for {@code fs.s3a.impl} or {@code fs.s3.impl}. The guarded bucket's paths go through
 * ListGuard and keep their scheme. For any other bucket this is S3A itself, as S3A's committers
 * require.
 *
 * <p>Invariant: for the guarded bucket S3A is never initialized, so a method that is not overridden
 * here cannot reach the store.
 */
@SuppressWarnings("deprecation") // S3A overrides deprecated methods, so this class must too.
public class GuardedS3AFileSystem extends S3AFileSystem implements GuardedPaths.Router {
  /** Null for another bucket. */
  @Nullable ListGuardFileSystem guarded;

  ListGuardFileSystem createGuarded() {
    return new ListGuardFileSystem();
  }

  @Override
  public void initialize(URI name, Configuration configuration) throws IOException {
    if (!S3ASettings.isGuardedBucket(name, configuration)) {
      super.initialize(name, configuration);
      return;
    }
    CommitterDefaults.registerS3Defaults(name.getScheme());
    Configuration translated = S3ASettings.translateSettings(name, configuration);
    setConf(translated);
    guarded = createGuarded();
    guarded.initialize(name, translated);
  }

  @Override
  public Optional<ListGuardFileSystem> findGuarded() {
    return Optional.ofNullable(guarded);
  }

  @Override
  public void close() throws IOException {
    try (ListGuardFileSystem unused = guarded) {
      super.close();
    }
  }

  /** S3A's committers and its bulk delete start with one of these three calls. */
  @Override
  public StoreContext createStoreContext() {
    checkUnguarded();
    return super.createStoreContext();
  }

  @Override
  public WriteOperationHelper getWriteOperationHelper() {
    checkUnguarded();
    return super.getWriteOperationHelper();
  }

  @Override
  public boolean isMagicCommitEnabled() {
    checkUnguarded();
    return super.isMagicCommitEnabled();
  }

  private void checkUnguarded() {
    if (guarded != null) {
      throw new UnsupportedOperationException(
          "%s goes through ListGuard, which S3A's own operations would bypass. For a commit, unset fs.s3a.committer.name for this bucket. For bulk delete, set fs.%s.impl to %s.BulkDeleteS3AFileSystem."
              .formatted(getUri(), getScheme(), GuardedS3AFileSystem.class.getPackageName()));
    }
  }

  @Override
  public void checkPath(Path path) {
    if (guarded == null) {
      super.checkPath(path);
    } else {
      guarded.toClientPath(path);
    }
  }

  @Override
  public @Nullable EtagChecksum getFileChecksum(Path path, long length) throws IOException {
    return guarded == null ? super.getFileChecksum(path, length) : null;
  }

  @Override
  public int getDefaultPort() {
    return guarded == null ? super.getDefaultPort() : 0;
  }

  @Override
  public S3AStorageStatistics getStorageStatistics() {
    return guarded == null ? super.getStorageStatistics() : new S3AStorageStatistics();
  }

  @Override
  public DelegationTokenIssuer @Nullable [] getAdditionalTokenIssuers() throws IOException {
    return guarded == null ? super.getAdditionalTokenIssuers() : null;
  }

  @Override
  public String toString() {
    return guarded == null ? super.toString() : "ListGuard at " + guarded.getUri();
  }

  @Override
  protected void rename(Path source, Path destination, Options.Rename... options)
      throws IOException {
    if (guarded == null) {
      super.rename(source, destination, options);
    } else {
      guarded.rename(source, destination, options);
    }
  }

  @Override
  public URI getUri() {
    return guarded == null ? super.getUri() : guarded.getUri();
  }

  @Override
  public String getScheme() {
    return guarded == null ? super.getScheme() : guarded.getScheme();
  }

  @Override
  public URI getCanonicalUri() {
    return guarded == null ? super.getCanonicalUri() : guarded.getUri();
  }

  @Override
  public Path makeQualified(Path path) {
    return guarded == null ? super.makeQualified(path) : guarded.makeQualified(path);
  }

  @Override
  public Path getWorkingDirectory() {
    return guarded == null ? super.getWorkingDirectory() : guarded.getWorkingDirectory();
  }

  @Override
  public void setWorkingDirectory(Path directory) {
    if (guarded == null) {
      super.setWorkingDirectory(directory);
    } else {
      guarded.setWorkingDirectory(directory);
    }
  }

  @Override
  public long getDefaultBlockSize() {
    return guarded == null ? super.getDefaultBlockSize() : guarded.getDefaultBlockSize();
  }

  @Override
  public @Nullable String getCanonicalServiceName() {
    return guarded == null ? super.getCanonicalServiceName() : guarded.getCanonicalServiceName();
  }

  @Override
  public boolean hasPathCapability(Path path, String capability) throws IOException {
    return guarded == null
        ? super.hasPathCapability(path, capability)
        : guarded.hasPathCapability(path, capability);
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    return guarded == null ? super.getFileStatus(path) : guarded.getFileStatus(path);
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return guarded == null ? super.exists(path) : guarded.exists(path);
  }

  @Override
  public boolean isDirectory(Path path) throws IOException {
    return guarded == null ? super.isDirectory(path) : guarded.isDirectory(path);
  }

  @Override
  public boolean isFile(Path path) throws IOException {
    return guarded == null ? super.isFile(path) : guarded.isFile(path);
  }

  @Override
  public void access(Path path, FsAction mode) throws IOException {
    if (guarded == null) {
      super.access(path, mode);
    } else {
      guarded.access(path, mode);
    }
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    return guarded == null ? super.listStatus(path) : guarded.listStatus(path);
  }

  @Override
  public FileStatus[] listStatus(Path path, PathFilter filter) throws IOException {
    return guarded == null ? super.listStatus(path, filter) : guarded.listStatus(path, filter);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return guarded == null ? super.listStatusIterator(path) : guarded.listStatusIterator(path);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path) throws IOException {
    return guarded == null ? super.listLocatedStatus(path) : guarded.listLocatedStatus(path);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter)
      throws IOException {
    return guarded == null
        ? super.listLocatedStatus(path, filter)
        : guarded.listLocatedStatus(path, filter);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listFiles(Path path, boolean recursive)
      throws IOException {
    return guarded == null ? super.listFiles(path, recursive) : guarded.listFiles(path, recursive);
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern) throws IOException {
    return guarded == null ? super.globStatus(pattern) : guarded.globStatus(pattern);
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern, PathFilter filter) throws IOException {
    return guarded == null
        ? super.globStatus(pattern, filter)
        : guarded.globStatus(pattern, filter);
  }

  @Override
  public Path createSnapshot(Path path, @Nullable String snapshotName) throws IOException {
    return guarded == null
        ? super.createSnapshot(path, snapshotName)
        : guarded.createSnapshot(path, snapshotName);
  }

  @Override
  public void deleteSnapshot(Path path, String snapshotName) throws IOException {
    if (guarded == null) {
      super.deleteSnapshot(path, snapshotName);
    } else {
      guarded.deleteSnapshot(path, snapshotName);
    }
  }

  @Override
  public ContentSummary getContentSummary(Path path) throws IOException {
    return guarded == null ? super.getContentSummary(path) : guarded.getContentSummary(path);
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    return guarded == null ? super.open(path, bufferSize) : guarded.open(path, bufferSize);
  }

  @Override
  public CompletableFuture<FSDataInputStream> openFileWithOptions(
      Path path, OpenFileParameters parameters) throws IOException {
    return guarded == null
        ? super.openFileWithOptions(path, parameters)
        : guarded.openFileWithOptions(path, parameters);
  }

  @Override
  public FSDataOutputStream create(
      Path path,
      FsPermission permission,
      boolean overwrite,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    return guarded == null
        ? super.create(path, permission, overwrite, bufferSize, replication, blockSize, progress)
        : guarded.create(path, permission, overwrite, bufferSize, replication, blockSize, progress);
  }

  @Override
  public FSDataOutputStream createNonRecursive(
      Path path,
      FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      Progressable progress)
      throws IOException {
    return guarded == null
        ? super.createNonRecursive(
            path, permission, flags, bufferSize, replication, blockSize, progress)
        : guarded.createNonRecursive(
            path, permission, flags, bufferSize, replication, blockSize, progress);
  }

  @Override
  public FSDataOutputStream append(Path path, int bufferSize, Progressable progress)
      throws IOException {
    return guarded == null
        ? super.append(path, bufferSize, progress)
        : guarded.append(path, bufferSize, progress);
  }

  @Override
  public FSDataOutputStreamBuilder<?, ?> createFile(Path path) {
    return guarded == null ? super.createFile(path) : guarded.createFile(path);
  }

  @Override
  public void copyFromLocalFile(
      boolean deleteSource, boolean overwrite, Path source, Path destination) throws IOException {
    if (guarded == null) {
      super.copyFromLocalFile(deleteSource, overwrite, source, destination);
    } else {
      guarded.copyFromLocalFile(deleteSource, overwrite, source, destination);
    }
  }

  @Override
  public boolean mkdirs(Path path, FsPermission permission) throws IOException {
    return guarded == null ? super.mkdirs(path, permission) : guarded.mkdirs(path, permission);
  }

  @Override
  public boolean rename(Path source, Path destination) throws IOException {
    return guarded == null
        ? super.rename(source, destination)
        : guarded.rename(source, destination);
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    return guarded == null ? super.delete(path, recursive) : guarded.delete(path, recursive);
  }

  @Override
  public boolean deleteOnExit(Path path) throws IOException {
    return guarded == null ? super.deleteOnExit(path) : guarded.deleteOnExit(path);
  }

  @Override
  public boolean cancelDeleteOnExit(Path path) {
    return guarded == null ? super.cancelDeleteOnExit(path) : guarded.cancelDeleteOnExit(path);
  }

  @Override
  public byte[] getXAttr(Path path, String name) throws IOException {
    return guarded == null ? super.getXAttr(path, name) : guarded.getXAttr(path, name);
  }

  @Override
  public Map<String, byte[]> getXAttrs(Path path) throws IOException {
    return guarded == null ? super.getXAttrs(path) : guarded.getXAttrs(path);
  }

  @Override
  public Map<String, byte[]> getXAttrs(Path path, List<String> names) throws IOException {
    return guarded == null ? super.getXAttrs(path, names) : guarded.getXAttrs(path, names);
  }

  @Override
  public List<String> listXAttrs(Path path) throws IOException {
    return guarded == null ? super.listXAttrs(path) : guarded.listXAttrs(path);
  }
}
