package io.listguard.client;

import static io.listguard.client.Calls.callWithNewPath;
import static io.listguard.client.Calls.callWithPath;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.client.listing.ListingClient;
import io.listguard.client.transport.ClusterStatusReader;
import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RetryPolicy;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.UnlistedDelete;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A thread-safe client of one ListGuard cluster. Paths are absolute, such as {@code /a/b}.
 *
 * <p>Every call is linearizable, retries on other nodes by itself, and fails with {@link
 * NotAppliedException} or {@link OutcomeUnknownException}. The creation of each missing parent is a
 * call of its own. Each blocking method has an {@code Async} form, whose future may complete on a
 * network thread: its callbacks must not block.
 */
public final class ListGuardClient implements AutoCloseable {
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  private final RequestSender sender;
  private final StoreConnection store;
  private final NamespaceClient namespace;
  private final ListingClient listings;
  private final FileCreator creator;
  private final OpenFile.Context fileContext;
  private final int partSize;

  ListGuardClient(
      RequestSender sender,
      StoreConnection store,
      StoreVerifier storeVerifier,
      int partSize,
      long listingCacheBytes) {
    this.sender = sender;
    this.store = store;
    this.partSize = partSize;
    namespace = new NamespaceClient(sender);
    listings = new ListingClient(sender, listingCacheBytes);
    creator = new FileCreator(namespace, new UploadLeases(sender, namespace, storeVerifier), store);
    fileContext = new OpenFile.Context(sender.getScheduler(), namespace, store, store.getTimeout());
  }

  private ListGuardClient(
      ListGuardClient origin, Consumer<Request.Builder> decorator, boolean guarded) {
    this(origin, new RequestSender(origin.sender, decorator), guarded);
  }

  private ListGuardClient(ListGuardClient origin, RequestSender sender, boolean guarded) {
    this.sender = sender;
    store = origin.store;
    partSize = origin.partSize;
    namespace = new NamespaceClient(sender, origin.namespace, guarded);
    listings = new ListingClient(sender, origin.listings);
    creator = new FileCreator(namespace, origin.creator.leases(), store);
    fileContext = origin.fileContext;
  }

  /**
   * Returns a view for a gateway, whose calls are audited as those of {@code s3Client} and need its
   * rights too. It shares this client's connections, caches and leases, so closing one closes both.
   */
  public ListGuardClient createViewFor(Principal s3Client) {
    return new ListGuardClient(
        this, request -> request.setS3Client(s3Client), /* guarded= */ false);
  }

  /**
   * Returns a view whose calls count as those of the job {@code name}. It shares everything else.
   */
  public ListGuardClient createViewForJob(String name) {
    return new ListGuardClient(
        this, new JobLabel(sender.getScheduler(), name), /* guarded= */ false);
  }

  /**
   * Returns a view for a gateway, whose mutations carry the guard that {@code guards} returns just
   * before each is sent. It may throw a {@link RequestException} instead. Missing parents are
   * created atomically with the mutation that needs them.
   */
  public ListGuardClient createGuardedView(Supplier<MutationGuard> guards) {
    return new ListGuardClient(
        this, request -> GatewayClient.addGuard(request, guards), /* guarded= */ true);
  }

  /**
   * Returns a view whose deletes and renames in shared directories return without their wait for
   * the store's clock, so that a sequence of them waits once. Until {@link #awaitDeferredWaits}
   * returns, they may still cover a direct write.
   */
  public ListGuardClient createDeferringView() {
    return new ListGuardClient(this, sender.createDeferringView(), /* guarded= */ false);
  }

  /** Waits for what the finished calls of a {@link #createDeferringView} have left out. */
  public void awaitDeferredWaits() throws ListGuardException {
    Calls.awaitMutation(awaitDeferredWaitsAsync());
  }

  public CompletableFuture<Void> awaitDeferredWaitsAsync() {
    return sender.awaitDeferredDelays();
  }

  public HistoryClient getHistoryClient() {
    return new HistoryClient(sender, namespace);
  }

  public GatewayClient getGatewayClient() {
    return new GatewayClient(sender, namespace, creator, partSize);
  }

  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /** Returns a client configured by the variables that {@code cluster.env} exports. */
  public static ListGuardClient fromEnvironment() {
    return builder().environment(System.getenv()).build();
  }

  /** Fails with {@code NOT_FOUND} if nothing is at {@code path}. */
  public FileInfo lookup(String path) throws ListGuardException {
    return Calls.awaitRead(lookupAsync(path));
  }

  public CompletableFuture<FileInfo> lookupAsync(String path) {
    return callWithPath(
        path, parsed -> namespace.lookup(parsed).thenApply(entry -> FileInfo.of(parsed, entry)));
  }

  public boolean exists(String path) throws ListGuardException {
    return Calls.awaitRead(existsAsync(path));
  }

  public CompletableFuture<Boolean> existsAsync(String path) {
    return callWithPath(path, namespace::checkExists);
  }

  /**
   * As {@link #existsAsync}, for a directory that the caller is about to change. That change then
   * needs no request to find it.
   */
  public CompletableFuture<Boolean> resolveIfExistsAsync(String path) {
    return callWithPath(path, namespace::resolveIfExists);
  }

  /**
   * Returns true as soon as {@code path} exists, or false if it is absent after {@code timeout}. An
   * outage fails the call only if it outlasts {@code timeout}.
   */
  public boolean waitForPath(String path, Duration timeout) throws ListGuardException {
    CompletableFuture<Boolean> result = waitForPathAsync(path, timeout);
    try {
      return Calls.awaitRead(result);
    } finally {
      result.cancel(false);
    }
  }

  /** Cancelling the future ends the wait. */
  public CompletableFuture<Boolean> waitForPathAsync(String path, Duration timeout) {
    var waiter = new PathWaiter(sender, namespace, timeout);
    CompletableFuture<Boolean> result = callWithPath(path, waiter::waitForPath);
    Futures.addCallback(result, unused -> {}, failure -> waiter.cancel());
    return result;
  }

  /** Returns a snapshot of a directory's children, or of the file at {@code path}. */
  public Listing list(String path) throws ListGuardException {
    return list(path, ListOptions.CHILDREN);
  }

  /** Returns all pages of one snapshot. They take about 15 bytes of memory per entry. */
  public Listing list(String path, ListOptions options) throws ListGuardException {
    return Calls.awaitRead(listAsync(path, options));
  }

  public CompletableFuture<Listing> listAsync(String path) {
    return listAsync(path, ListOptions.CHILDREN);
  }

  public CompletableFuture<Listing> listAsync(String path, ListOptions options) {
    return callWithPath(path, parsed -> listings.list(parsed, options));
  }

  /** Returns the pages of one snapshot, in memory that does not grow with their number. */
  public ListingStream openListing(String path, ListOptions options) throws ListGuardException {
    return Calls.awaitRead(openListingAsync(path, options));
  }

  public CompletableFuture<ListingStream> openListingAsync(String path, ListOptions options) {
    return callWithPath(
        path,
        parsed ->
            listings
                .listFirstPages(parsed, options)
                .thenApply(
                    first ->
                        new ListingStream(
                            first,
                            options,
                            next -> listPageAsync(path, next),
                            sender.getScheduler())));
  }

  /**
   * Returns one page. With a continuation token, the page is from the first page's snapshot, or the
   * call fails with {@code SNAPSHOT_EXPIRED}.
   */
  public Listing listPage(String path, ListOptions options) throws ListGuardException {
    return Calls.awaitRead(listPageAsync(path, options));
  }

  public CompletableFuture<Listing> listPageAsync(String path, ListOptions options) {
    return callWithPath(path, parsed -> listings.listPage(parsed, options));
  }

  /** Frees the cached listings of one path. */
  public void clearListingCache(String path) {
    listings.clearCache(NamespacePath.parse(path));
  }

  /** Frees the cached listings. Listings are current without this. */
  public void clearListingCache() {
    listings.clearCache();
  }

  /** Creates one directory. Fails with {@code ALREADY_EXISTS} if anything is at {@code path}. */
  public void createDirectory(String path) throws ListGuardException {
    Calls.awaitMutation(createDirectoryAsync(path));
  }

  public CompletableFuture<Void> createDirectoryAsync(String path) {
    return callWithPath(path, parsed -> namespace.createDirectory(parsed).thenRun(() -> {}));
  }

  /** Creates each missing directory of {@code path}, one at a time. */
  public void createDirectories(String path) throws ListGuardException {
    Calls.awaitMutation(createDirectoriesAsync(path));
  }

  public CompletableFuture<Void> createDirectoriesAsync(String path) {
    return callWithNewPath(path, parsed -> namespace.createDirectories(parsed).thenRun(() -> {}));
  }

  /**
   * Creates a directory and its parents as S3's PutObject of {@code path/} does: {@link
   * #deleteEmptiedDirectoryAsync} leaves it. With {@code exclusive}, an existing directory fails
   * with {@code ALREADY_EXISTS}.
   */
  public CompletableFuture<Void> createMarkerAsync(String path, boolean exclusive) {
    return callWithNewPath(
        path,
        parsed ->
            namespace
                .apply(Mutation.createMarker(parsed, !exclusive), /* createParents= */ true)
                .thenRun(() -> {}));
  }

  /** Writes a whole file from a copy of {@code content}, because it may outlast an interrupt. */
  public FileInfo put(String path, byte[] content, CreateOptions options)
      throws ListGuardException {
    return Calls.awaitMutation(putAsync(path, content.clone(), options));
  }

  /** {@code content} must not change until the future is done or cancelled. */
  public CompletableFuture<FileInfo> putAsync(String path, byte[] content, CreateOptions options) {
    var result = new CompletableFuture<FileInfo>();
    Futures.forward(
        callWithNewPath(
            path,
            parsed ->
                creator.createFile(
                    parsed, null, ByteBuffer.wrap(content), options, result::isDone)),
        result);
    return result;
  }

  /** Starts a file, which stays invisible until the stream is closed. */
  public ListGuardOutputStream create(String path, CreateOptions options)
      throws ListGuardException {
    return new ListGuardOutputStream(Calls.awaitMutation(createAsync(path, options)));
  }

  public CompletableFuture<Upload> createAsync(String path, CreateOptions options) {
    return callWithNewPath(
        path,
        parsed ->
            namespace
                .resolveDirectory(parsed.getParent(), options.createParents())
                .thenApply(parent -> new Upload(creator, parsed, parent, options, partSize)));
  }

  /**
   * Like {@link #create}, but fails at once if {@code path} is a directory, or a file that {@code
   * options} may not overwrite. The commit checks again.
   */
  public ListGuardOutputStream createChecked(String path, CreateOptions options)
      throws ListGuardException {
    return new ListGuardOutputStream(Calls.awaitMutation(createCheckedAsync(path, options)));
  }

  public CompletableFuture<Upload> createCheckedAsync(String path, CreateOptions options) {
    return callWithNewPath(
        path,
        parsed ->
            namespace
                .resolveParentIfWritable(parsed, options)
                .thenApply(parent -> new Upload(creator, parsed, parent, options, partSize)));
  }

  /** Returns every attribute of a file; see {@link OpenFile#readMetadata}. */
  public ObjectMetadata readMetadata(String path) throws ListGuardException {
    return Calls.awaitRead(readMetadataAsync(path));
  }

  public CompletableFuture<ObjectMetadata> readMetadataAsync(String path) {
    return readCurrentVersion(path, OpenFile::readMetadata);
  }

  /** Reads a whole file. */
  public byte[] get(String path) throws ListGuardException {
    return Calls.awaitRead(getAsync(path));
  }

  public CompletableFuture<byte[]> getAsync(String path) {
    return readCurrentVersion(path, ListGuardClient::readAllBytes);
  }

  /** Opens a file and applies {@code reader}, again if the file is replaced meanwhile. */
  public <T> CompletableFuture<T> readCurrentVersion(
      String path, Function<OpenFile, CompletableFuture<T>> reader) {
    CompletableFuture<T> result = openAsync(path).thenCompose(reader);
    return Calls.start(
        () ->
            Futures.recover(
                result,
                NotAppliedException.class,
                e ->
                    e.getCode() == ErrorCode.PRECONDITION_FAILED
                        ? readCurrentVersion(path, reader)
                        : result));
  }

  private static CompletableFuture<byte[]> readAllBytes(OpenFile file) {
    FileInfo info = file.getInfo();
    if (info.length() > MAX_ARRAY_LENGTH) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "The " + info.length() + " bytes of " + info.path() + " fit no array; use open()");
    }
    byte[] content = new byte[(int) info.length()];
    return file.read(0, ByteBuffer.wrap(content)).thenApply(unused -> content);
  }

  /** Opens the current version of a file. */
  public ListGuardInputStream open(String path) throws ListGuardException {
    return new ListGuardInputStream(Calls.awaitRead(openAsync(path)));
  }

  public CompletableFuture<OpenFile> openAsync(String path) {
    return callWithPath(
        path,
        parsed ->
            namespace.lookup(parsed).thenApply(entry -> new OpenFile(fileContext, parsed, entry)));
  }

  /** Atomically moves a file or directory to exactly {@code destination}, which must not exist. */
  public void rename(String source, String destination) throws ListGuardException {
    rename(source, destination, /* overwrite= */ false);
  }

  /** With {@code overwrite}, a file may replace a file, and a directory an empty directory. */
  public void rename(String source, String destination, boolean overwrite)
      throws ListGuardException {
    Calls.awaitMutation(renameAsync(source, destination, overwrite));
  }

  public CompletableFuture<Void> renameAsync(String source, String destination) {
    return renameAsync(source, destination, /* overwrite= */ false);
  }

  public CompletableFuture<Void> renameAsync(String source, String destination, boolean overwrite) {
    return applyAsync(new Batch().rename(source, destination, overwrite));
  }

  /**
   * Atomically moves {@code source} to {@code destination}, and deletes what was there, with
   * everything under it. A file cannot replace a directory, nor a directory a file.
   */
  public void replace(String source, String destination) throws ListGuardException {
    Calls.awaitMutation(replaceAsync(source, destination));
  }

  public CompletableFuture<Void> replaceAsync(String source, String destination) {
    return new Replacement(namespace, source, destination, /* createParents= */ false)
        .replaceDestination();
  }

  /** Fails with {@code NOT_FOUND} if nothing is at {@code path}. */
  public void delete(String path, DeleteMode mode) throws ListGuardException {
    Calls.awaitMutation(deleteAsync(path, mode));
  }

  public CompletableFuture<Void> deleteAsync(String path, DeleteMode mode) {
    return applyAsync(new Batch().delete(path, mode));
  }

  /**
   * Deletes a file or, if {@code path} ends in a slash, a directory's marker, as S3's DeleteObject
   * does. An empty directory goes with its marker. Returns false if it was absent. Either way no
   * listing shows an earlier version again, even one that was written directly and that the store
   * does not list yet.
   */
  public CompletableFuture<Boolean> deleteObjectAsync(String path) {
    boolean marker = path.endsWith("/");
    return Calls.start(
        () ->
            namespace.deleteIfExists(
                marker
                    ? Mutation.deleteMarker(path)
                    : Mutation.of(new Batch().delete(path, DeleteMode.FILE)),
                UnlistedDelete.newBuilder().setPath(path).setMarker(marker).build()));
  }

  /**
   * Deletes an empty directory, unless an S3 client or another producer wrote its marker. Given any
   * {@code childNames}, it fails with {@code PRECONDITION_FAILED} unless one of them was recently
   * deleted or renamed away from it. The index remembers that for about a minute after the name's
   * tombstone is pruned.
   */
  public CompletableFuture<Void> deleteEmptiedDirectoryAsync(
      String path, Collection<String> childNames) {
    return Calls.start(
        () ->
            namespace
                .apply(
                    Mutation.deleteEmptiedDirectory(path, childNames), /* createParents= */ false)
                .thenRun(() -> {}));
  }

  /** Applies all operations of {@code batch} at one instant, or none of them. */
  public void apply(Batch batch) throws ListGuardException {
    Calls.awaitMutation(applyAsync(batch));
  }

  public CompletableFuture<Void> applyAsync(Batch batch) {
    return batch.getOperationCount() == 0
        ? completedFuture(null)
        : Calls.start(
            () ->
                namespace.apply(Mutation.of(batch), /* createParents= */ false).thenRun(() -> {}));
  }

  /**
   * Declares that no producer writes directly at or under the directory {@code path}, so that calls
   * there no longer wait or make fallback copies. Returns after about one lag bound, when the store
   * shows every earlier direct write. A later one is hidden. Needs the admin right on {@code path}.
   */
  public void adopt(String path) throws ListGuardException {
    Calls.awaitMutation(adoptAsync(path));
  }

  public CompletableFuture<Void> adoptAsync(String path) {
    return callWithPath(path, parsed -> namespace.changeMode(parsed, /* exclusive= */ true));
  }

  /**
   * Ends every {@link #adopt} at and under the directory {@code path}, and exempts it from that of
   * an ancestor. The directories that have been imported meanwhile stay authoritative.
   */
  public void release(String path) throws ListGuardException {
    Calls.awaitMutation(releaseAsync(path));
  }

  public CompletableFuture<Void> releaseAsync(String path) {
    return callWithPath(path, parsed -> namespace.changeMode(parsed, /* exclusive= */ false));
  }

  /** Sends an operator's request. It is repeated on another node if its node fails. */
  public AdminResponse sendAdmin(AdminRequest request, Duration timeout) throws ListGuardException {
    return Calls.awaitMutation(sendAdminAsync(request, timeout));
  }

  public CompletableFuture<AdminResponse> sendAdminAsync(AdminRequest request, Duration timeout) {
    return sendOperatorRequest(Request.newBuilder().setAdmin(request), timeout, Response::getAdmin);
  }

  /** Returns an unavailable status only if no node finds the cluster available. */
  public ClusterStatus readClusterStatus(Duration timeout) throws ListGuardException {
    return Calls.awaitRead(readClusterStatusAsync(timeout));
  }

  public CompletableFuture<ClusterStatus> readClusterStatusAsync(Duration timeout) {
    return Calls.start(new ClusterStatusReader(sender, timeout)::readStatus);
  }

  /** Sends a request about import or convergence, as {@link #sendAdmin} does. */
  public OverlayResponse sendOverlay(OverlayRequest request, Duration timeout)
      throws ListGuardException {
    return Calls.awaitMutation(sendOverlayAsync(request, timeout));
  }

  public CompletableFuture<OverlayResponse> sendOverlayAsync(
      OverlayRequest request, Duration timeout) {
    return sendOperatorRequest(
        Request.newBuilder().setOverlay(request), timeout, Response::getOverlay);
  }

  /** Sends one step of a backup or restore, as {@link #sendAdmin} does. */
  public BackupResponse sendBackup(BackupRequest request, Duration timeout)
      throws ListGuardException {
    return Calls.awaitMutation(
        sendOperatorRequest(Request.newBuilder().setBackup(request), timeout, Response::getBackup));
  }

  private <T> CompletableFuture<T> sendOperatorRequest(
      Request.Builder request, Duration timeout, Function<Response, T> getBody) {
    var policy =
        RetryPolicy.forOperatorRequest(
            sender.getScheduler().nanoTime() + timeout.toNanos(), request);
    return Calls.start(
        () -> sender.send(request, policy).thenApply(reply -> getBody.apply(reply.message())));
  }

  /** Fails the calls in flight. A scheduler or store that was passed to the builder stays open. */
  @Override
  public void close() {
    sender.close();
    store.close();
  }
}
