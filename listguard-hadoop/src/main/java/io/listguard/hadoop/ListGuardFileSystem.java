package io.listguard.hadoop;

import com.google.common.collect.Iterators;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.ListingStream;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.client.listing.TreeSize;
import io.listguard.hadoop.common.HadoopErrors;
import io.listguard.hadoop.common.QueryEngine;
import io.listguard.hadoop.merge.StockJobCommit;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.impl.OpenFileParameters;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/**
 * The file system of {@code listguard://BUCKET/} URIs. docs/using/hadoop.md compares it with HDFS.
 */
@SuppressWarnings("NullAway.Init") // Hadoop calls initialize() before any other method.
public class ListGuardFileSystem extends FileSystem {
  public static final String SCHEME = "listguard";

  /** As in HDFS, but in UTC. */
  private static final DateTimeFormatter DEFAULT_SNAPSHOT_NAME =
      DateTimeFormatter.ofPattern("'s'yyyyMMdd-HHmmss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private static final long DEFAULT_BLOCK_SIZE = 128 << 20;
  private static final int MAX_RENAME_ATTEMPTS = 1000;

  static {
    // Hadoop loads this class at a process's first use of any file system, before any committer.
    CommitterDefaults.registerFactory();
  }

  private enum RenameResult {
    RENAMED,
    DESTINATION_EXISTS,
    /** The source is missing, or the destination's parent is not a directory. */
    PATH_NOT_FOUND
  }

  private final Function<ClientSettings, ListGuardClient> clientFactory;
  private ListGuardClient client;
  private JobClients jobClients;
  private URI uri;
  private StatusFactory statuses;
  private volatile Path workingDirectory;

  public ListGuardFileSystem() {
    this(ClientSettings::createClient);
  }

  ListGuardFileSystem(Function<ClientSettings, ListGuardClient> clientFactory) {
    this.clientFactory = clientFactory;
  }

  @Override
  public void initialize(URI name, Configuration configuration) throws IOException {
    if (name.getAuthority() == null) {
      throw new IOException("Expected a URI of the form listguard://BUCKET/PATH, got " + name);
    }
    super.initialize(name, configuration);
    setConf(configuration);
    uri = URI.create(name.getScheme() + "://" + name.getRawAuthority());
    String user = UserGroupInformation.getCurrentUser().getShortUserName();
    workingDirectory = new Path(uri.getScheme(), uri.getAuthority(), "/user/" + user);
    statuses =
        new StatusFactory(
            user, configuration.getLongBytes("fs.listguard.block-size", DEFAULT_BLOCK_SIZE));
    try {
      var settings = ClientSettings.readFrom(configuration, GuardedPaths.getBucket(uri));
      client = clientFactory.apply(settings);
      jobClients = new JobClients(client, settings.hasJobName());
    } catch (IllegalArgumentException e) {
      throw ClientSettings.translateFailure(e);
    }
  }

  /** Returns the client for the calling thread's job. This file system closes it. */
  public ListGuardClient getClient() {
    return jobClients.getClient();
  }

  /** Returns the form of {@code path} that the client takes. */
  public String toClientPath(Path path) {
    checkPath(path);
    String text = path.toUri().getPath();
    return text.isEmpty() && path.toUri().getAuthority() != null
        ? "/"
        : fixRelativePart(path).toUri().getPath();
  }

  @Override
  public Path makeQualified(Path path) {
    // Resolving two parsed URIs is several times cheaper than the inherited parse.
    return path.isAbsoluteAndSchemeAuthorityNull()
        ? new Path(uri.resolve(path.toUri()))
        : super.makeQualified(path);
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    statistics.incrementReadOps(1);
    String target = toClientPath(path);
    QueryEngine.INSTANCE.beforeLookup(target);
    FileInfo info =
        HadoopErrors.awaitIfFound(getClient().lookupAsync(target), target)
            .orElseThrow(() -> new FileNotFoundException("No such file or directory: " + path));
    return statuses.createStatus(makeQualified(path), info);
  }

  private boolean isExistingDirectory(String path) throws IOException {
    return HadoopErrors.awaitIfFound(getClient().lookupAsync(path), path)
        .filter(FileInfo::isDirectory)
        .isPresent();
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    statistics.incrementReadOps(1);
    String target = toClientPath(path);
    try {
      return new FSDataInputStream(new HadoopInputStream(getClient().open(target), statistics));
    } catch (ListGuardException e) {
      throw e.getCode() == ErrorCode.IS_A_DIRECTORY
          ? new FileNotFoundException(e.getMessage())
          : HadoopErrors.translateFailure(e, target);
    }
  }

  /** Public for the file systems of other schemes. */
  @Override
  public CompletableFuture<FSDataInputStream> openFileWithOptions(
      Path path, OpenFileParameters parameters) throws IOException {
    return super.openFileWithOptions(path, parameters);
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
    return createStream(path, overwrite, /* createParents= */ true);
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
    return createStream(path, flags, /* createParents= */ false);
  }

  FSDataOutputStream createStream(Path path, EnumSet<CreateFlag> flags, boolean createParents)
      throws IOException {
    if (flags.contains(CreateFlag.APPEND)) {
      return append(path);
    }
    if (!flags.contains(CreateFlag.CREATE)) {
      CreateFlag.validate(path, exists(path), flags);
    }
    return createStream(path, flags.contains(CreateFlag.OVERWRITE), createParents);
  }

  private FSDataOutputStream createStream(Path path, boolean overwrite, boolean createParents)
      throws IOException {
    statistics.incrementWriteOps(1);
    String target = toClientPath(path);
    CreateOptions options = overwrite ? CreateOptions.OVERWRITE : CreateOptions.EXCLUSIVE;
    try {
      return new HadoopOutputStream(
          getClient().createChecked(target, createParents ? options.withParents() : options),
          target,
          statistics);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
  }

  @Override
  @SuppressWarnings("DoNotCallSuggester") // Callers hold a FileSystem.
  public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) {
    throw new UnsupportedOperationException("Cannot append to " + path + ": files are immutable");
  }

  @Override
  public boolean mkdirs(Path path, FsPermission permission) throws IOException {
    createDirectory(path, /* createParents= */ true);
    return true;
  }

  /** Succeeds if {@code path} is a directory already. */
  void createDirectory(Path path, boolean createParents) throws IOException {
    statistics.incrementWriteOps(1);
    String target = toClientPath(path);
    try {
      if (createParents || target.equals("/")) {
        getClient().createDirectories(target);
      } else {
        getClient().createDirectory(target);
      }
    } catch (ListGuardException e) {
      if (e.getCode() == ErrorCode.NOT_A_DIRECTORY && exists(path)) {
        throw new FileAlreadyExistsException(path + " is a file");
      }
      if (e.getCode() != ErrorCode.ALREADY_EXISTS || !isExistingDirectory(target)) {
        throw HadoopErrors.translateFailure(e, target);
      }
    }
  }

  /** Tries the exact destination first, so that the usual rename takes one round trip. */
  @Override
  public boolean rename(Path sourcePath, Path destinationPath) throws IOException {
    String source = toClientPath(sourcePath);
    String destination = toClientPath(destinationPath);
    if (source.equals("/") || destination.startsWith(source + "/")) {
      return false;
    }
    CommitterDefaults.reportStockCommit(source, destination);
    if (StockJobCommit.isMarker(source)) {
      new StockJobCommit(this, getClient()).publishTasks(sourcePath, destinationPath);
      return true;
    }
    String child =
        (destination.equals("/") ? "" : destination) + source.substring(source.lastIndexOf('/'));
    // Repeats if a destination that existed at one request is absent at the next.
    for (int attempt = 0; attempt < MAX_RENAME_ATTEMPTS; attempt++) {
      RenameResult result =
          destination.equals("/")
              ? RenameResult.DESTINATION_EXISTS
              : tryRename(source, destination);
      if (result != RenameResult.DESTINATION_EXISTS) {
        return result == RenameResult.RENAMED;
      }
      Optional<FileInfo> existing =
          HadoopErrors.awaitIfFound(getClient().lookupAsync(destination), destination);
      if (existing.isPresent()) {
        result = existing.get().isDirectory() ? tryRename(source, child) : result;
        if (result != RenameResult.PATH_NOT_FOUND || !exists(sourcePath)) {
          return result == RenameResult.RENAMED;
        }
      }
    }
    throw new IOException(
        "Did not rename %s: %s appeared and disappeared in each of %d attempts"
            .formatted(source, destination, MAX_RENAME_ATTEMPTS));
  }

  @Override
  @SuppressWarnings("deprecation") // FileUtil.rename calls it, and the default is not atomic.
  public void rename(Path source, Path destination, Options.Rename... options) throws IOException {
    renameExactly(
        toClientPath(source),
        toClientPath(destination),
        Arrays.asList(options).contains(Options.Rename.OVERWRITE));
  }

  private RenameResult tryRename(String source, String destination) throws IOException {
    if (source.equals(destination)) {
      return HadoopErrors.awaitIfFound(getClient().lookupAsync(source), source).isPresent()
          ? RenameResult.RENAMED
          : RenameResult.PATH_NOT_FOUND;
    }
    try {
      renameExactly(source, destination, isPartitionCaseChange(source, destination));
      return RenameResult.RENAMED;
    } catch (FileAlreadyExistsException e) {
      return RenameResult.DESTINATION_EXISTS;
    } catch (FileNotFoundException | ParentNotDirectoryException e) {
      return RenameResult.PATH_NOT_FOUND;
    }
  }

  /**
   * Spark restores the case of a renamed partition's column by creating {@code Day=1} and renaming
   * {@code day=1} to it. A move into that empty directory would hide the partition's rows.
   */
  private static boolean isPartitionCaseChange(String source, String destination) {
    return source.equalsIgnoreCase(destination)
        && CallStack.hasCaller("org.apache.spark.sql.hive.HiveExternalCatalog");
  }

  private void renameExactly(String source, String destination, boolean overwrite)
      throws IOException {
    statistics.incrementWriteOps(1);
    try {
      getClient().rename(source, destination, overwrite);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, destination);
    }
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    statistics.incrementWriteOps(1);
    String target = toClientPath(path);
    try {
      if (recursive) {
        OverwritePolicy.checkRecursiveDelete(this, target);
      }
      if (!target.equals("/")) {
        getClient()
            .delete(target, recursive ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY);
        return true;
      }
      if (!recursive && listStatusIterator(path).hasNext()) {
        throw new PathIsNotEmptyDirectoryException(target);
      }
    } catch (ListGuardException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.NOT_A_DIRECTORY) {
        throw HadoopErrors.translateFailure(e, target);
      }
      // That caller acknowledges a missing path, so an object that is not listed yet must go too.
      if (e.getCode() == ErrorCode.NOT_FOUND
          && CallStack.hasCaller("org.apache.hadoop.fs.impl.DefaultBulkDeleteOperation")) {
        return HadoopErrors.awaitResult(getClient().deleteObjectAsync(target));
      }
    }
    return false;
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    return statuses.decodeListing(makeQualified(path), fetchListing(path, ListOptions.CHILDREN));
  }

  @Override
  public FileStatus[] listStatus(Path path, PathFilter filter) throws IOException {
    var stockCommit = new StockJobCommit(this, getClient());
    return stockCommit.isCommitListing(path, filter)
        ? new FileStatus[] {stockCommit.createMarkerDirectory(path)}
        : super.listStatus(path, filter);
  }

  @Override
  public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
    return iterateStatuses(path, ListOptions.CHILDREN, status -> true, status -> status);
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter)
      throws IOException {
    return listLocated(path, ListOptions.CHILDREN, status -> filter.accept(status.getPath()));
  }

  @Override
  public RemoteIterator<LocatedFileStatus> listFiles(Path path, boolean recursive)
      throws IOException {
    return listLocated(
        path, recursive ? ListOptions.RECURSIVE : ListOptions.CHILDREN, FileStatus::isFile);
  }

  private RemoteIterator<LocatedFileStatus> listLocated(
      Path path, ListOptions options, Predicate<FileStatus> filter) throws IOException {
    return iterateStatuses(
        path,
        options,
        filter,
        status ->
            new LocatedFileStatus(
                status,
                status.isFile() ? getFileBlockLocations(status, 0, status.getLen()) : null));
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern) throws IOException {
    return globStatus(pattern, path -> true);
  }

  @Override
  public FileStatus @Nullable [] globStatus(Path pattern, PathFilter filter) throws IOException {
    checkPath(pattern);
    return new GlobSearch(this, statuses, statistics).findMatches(pattern, filter);
  }

  @Override
  public ContentSummary getContentSummary(Path path) throws IOException {
    statistics.incrementReadOps(1);
    String target = toClientPath(path);
    try (ListingStream pages = getClient().openListing(target, ListOptions.RECURSIVE)) {
      TreeSize size = pages.countEntries();
      return new ContentSummary.Builder()
          .length(size.byteCount())
          .fileCount(size.fileCount())
          .directoryCount(pages.isFile() ? 0 : 1 + size.directoryCount())
          .spaceConsumed(size.byteCount())
          .build();
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
  }

  private <T> RemoteIterator<T> iterateStatuses(
      Path path,
      ListOptions options,
      Predicate<FileStatus> filter,
      StatusIterator.Converter<T> converter)
      throws IOException {
    statistics.incrementReadOps(1);
    String target = toClientPath(path);
    Path qualifiedPath = makeQualified(path);
    try {
      return new StatusIterator<>(
          target,
          getClient().openListing(target, options),
          page -> Iterators.filter(statuses.iterateListing(qualifiedPath, page), filter::test),
          converter);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
  }

  private Listing fetchListing(Path path, ListOptions options) throws IOException {
    statistics.incrementReadOps(1);
    String target = toClientPath(path);
    try {
      return getClient().list(target, options);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
  }

  @Override
  public Path createSnapshot(Path path, @Nullable String snapshotName) throws IOException {
    statistics.incrementWriteOps(1);
    String target = toClientPath(path);
    String name = snapshotName == null ? DEFAULT_SNAPSHOT_NAME.format(Instant.now()) : snapshotName;
    try {
      getClient().getHistoryClient().createSnapshot(target, name, Duration.ZERO);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
    return new Path(
        makeQualified(path),
        new Path(null, null, NamespacePath.SNAPSHOT_DIRECTORY_NAME + "/" + name));
  }

  @Override
  public void deleteSnapshot(Path path, String snapshotName) throws IOException {
    statistics.incrementWriteOps(1);
    String target = toClientPath(path);
    try {
      getClient().getHistoryClient().deleteSnapshot(target, snapshotName);
    } catch (ListGuardException e) {
      throw HadoopErrors.translateFailure(e, target);
    }
  }

  @Override
  public boolean hasPathCapability(Path path, String capability) throws IOException {
    return super.hasPathCapability(path, capability)
        || capability.equalsIgnoreCase(StreamCapabilities.VECTOREDIO)
        || capability.equalsIgnoreCase(CommonPathCapabilities.VIRTUAL_BLOCK_LOCATIONS);
  }

  @Override
  public String getScheme() {
    // Hadoop asks an instance that it does not initialize.
    return uri == null ? SCHEME : uri.getScheme();
  }

  @Override
  public URI getUri() {
    return uri;
  }

  /** There are no delegation tokens, and the default would resolve the bucket as a host name. */
  @Override
  public @Nullable String getCanonicalServiceName() {
    return null;
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement delegates to it.
  public long getDefaultBlockSize() {
    return statuses.blockSize();
  }

  @Override
  public Path getWorkingDirectory() {
    // Spark SQL qualifies its output with this call, just before it chooses a commit protocol.
    QueryEngine.INSTANCE.beforeOutputIsQualified();
    return workingDirectory;
  }

  @Override
  public void setWorkingDirectory(Path directory) {
    workingDirectory = makeQualified(directory);
  }

  @Override
  public void close() throws IOException {
    try (ListGuardClient unused = client) {
      super.close();
    }
  }
}
