package io.listguard.server.listing;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.CreateDirectory;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.NamespaceListener;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.Position;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.transaction.ConflictException;
import io.listguard.server.transaction.Index;
import io.listguard.server.transaction.Rows;
import io.listguard.server.transaction.Transaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Listing and namespace services on a simulated cluster, over a bucket that the test edits. */
final class ListingFixture implements NamespaceListener {
  static final int MAX_MERGED_KEYS = 100;

  record Services(Index index, NamespaceService namespace, ListingService listings) {}

  final SimulatedScheduler world;
  final SimulatedCluster<Services> cluster;

  /** The length of each object, which is also its ETag. */
  final NavigableMap<String, Long> bucket = new TreeMap<>(Rows::compareText);

  int storeRequestCount;

  ListingFixture(long seed, int splitThreshold, long cacheBytes, long pageBytes) {
    world = new SimulatedScheduler(seed);
    ObjectStore store =
        Reflection.newProxy(ObjectStore.class, (proxy, method, args) -> readBucket(args[0]));
    var config =
        new ListingConfig(
            1, SimulatedCluster.HISTORY_RETENTION, cacheBytes, MAX_MERGED_KEYS, pageBytes);
    cluster =
        new SimulatedCluster<>(
            world,
            splitThreshold,
            (scheduler, transactions) -> {
              Index index = transactions.getIndex();
              var namespace = new NamespaceService(scheduler, index, store, this);
              return new Services(
                  index, namespace, new ListingService(scheduler, namespace, config));
            });
  }

  /** Answers a HEAD or LIST, with a delay on each side of the read. */
  private CompletableFuture<Object> readBucket(Object request) {
    storeRequestCount++;
    return sleepRandomly()
        .<Object>thenApply(
            unused ->
                request instanceof String key
                    ? new ObjectHead(summarizeObject(key), ObjectMetadata.EMPTY)
                    : listBucket((io.listguard.objectstore.ListRequest) request))
        .thenCompose(result -> sleepRandomly().thenApply(unused -> result));
  }

  CompletableFuture<Void> sleepRandomly() {
    return world.sleep(Duration.ofMillis(1L << world.getRandom().nextInt(6)));
  }

  private ObjectSummary summarizeObject(String key) {
    Long length = bucket.get(key);
    if (length == null) {
      throw new ObjectStoreException(ObjectStoreException.Kind.NOT_FOUND, key);
    }
    return new ObjectSummary(key, length, length.toString(), Instant.EPOCH);
  }

  private ListPage listBucket(io.listguard.objectstore.ListRequest request) {
    List<ObjectSummary> objects = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    String last = Objects.requireNonNullElse(request.continuationToken(), "");
    for (String key : bucket.tailMap(request.prefix()).keySet()) {
      int slash = request.delimiter().isEmpty() ? -1 : key.indexOf('/', request.prefix().length());
      String item = slash < 0 ? key : key.substring(0, slash + 1);
      if (!key.startsWith(request.prefix()) || Rows.compareText(item, last) <= 0) {
        continue;
      }
      if (objects.size() + prefixes.size() == Math.min(4, request.maxKeys())) {
        return new ListPage(objects, prefixes, last);
      }
      last = item;
      if (slash < 0) {
        objects.add(summarizeObject(key));
      } else {
        prefixes.add(item);
      }
    }
    return new ListPage(objects, prefixes, null);
  }

  /** Runs {@code action} on random nodes until it has a definite result. */
  <T> CompletableFuture<T> callWithRetries(Function<Services, CompletableFuture<T>> action) {
    var attempt = new CompletableFuture<T>();
    SimulatedCluster.Node<Services> node = cluster.getRandomNode();
    node.process().execute(() -> Futures.forward(action.apply(node.services()), attempt));
    world.schedule(
        Duration.ofSeconds(10),
        () ->
            attempt.completeExceptionally(new RequestException(ErrorCode.UNAVAILABLE, "timeout")));
    return attempt.exceptionallyCompose(
        failure ->
            isTransient(failure)
                ? sleepRandomly().thenCompose(unused -> callWithRetries(action))
                : attempt);
  }

  private static boolean isTransient(Throwable failure) {
    return failure instanceof ConflictException
        || (failure instanceof RequestException refusal
            && List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN)
                .contains(refusal.getCode()));
  }

  @CanIgnoreReturnValue
  <T> T awaitCall(Function<Services, CompletableFuture<T>> action) {
    return world.await(callWithRetries(action));
  }

  CompletableFuture<RpcMessage<ListResponse>> sendList(ListRequest request) {
    return callWithRetries(node -> node.listings().list(request));
  }

  RpcMessage<ListResponse> awaitList(ListRequest.Builder request) {
    return world.await(sendList(request.build()));
  }

  Entry lookUp(NamespacePath path) {
    return awaitCall(node -> node.namespace().lookUp(path));
  }

  void createFile(String path, long length) {
    var file =
        FileEntry.newBuilder()
            .setLength(length)
            .setEtag(Long.toString(length))
            .setObjectKey(".listguard/" + length);
    var create = CreateFile.newBuilder().setTarget(resolveTarget(path)).setOverwrite(true);
    applyMutation(MutationRequest.newBuilder().setCreateFile(create.setFile(file)));
  }

  void createDirectory(String path) {
    var create = CreateDirectory.newBuilder().setTarget(resolveTarget(path));
    applyMutation(MutationRequest.newBuilder().setCreateDirectory(create));
  }

  void deletePath(String path) {
    var delete = Delete.newBuilder().setTarget(resolveTarget(path)).setRecursive(true);
    applyMutation(MutationRequest.newBuilder().setDelete(delete));
  }

  void renamePath(String source, String destination) {
    var rename = Rename.newBuilder().setSource(resolveTarget(source));
    applyMutation(
        MutationRequest.newBuilder().setRename(rename.setDestination(resolveTarget(destination))));
  }

  private Target resolveTarget(String path) {
    NamespacePath parent = NamespacePath.parse(path).getParent();
    var handle = awaitCall(node -> node.namespace().resolve(parent));
    return Target.newBuilder().setPath(path).setParent(handle).build();
  }

  private void applyMutation(MutationRequest.Builder request) {
    request
        .getRequestIdBuilder()
        .setTimestamp(awaitCall(node -> node.index().takeTimestamp()))
        .setRandomLow(world.getRandom().nextLong());
    awaitCall(node -> node.namespace().mutate(request.build(), "test"));
  }

  static CompletableFuture<Long> commitWrites(Services node, Consumer<Transaction> writes) {
    return node.index()
        .takeTimestamp()
        .thenCompose(
            unused -> {
              Transaction transaction = node.index().beginTransaction();
              writes.accept(transaction);
              return transaction.commit();
            });
  }

  static List<ListingEntry> decodeEntries(RpcMessage<ListResponse> reply) {
    List<ListingBlock> blocks = new ArrayList<>();
    for (ByteBuffer attachment : reply.attachments()) {
      byte[] bytes = new byte[attachment.remaining()];
      attachment.get(0, bytes);
      blocks.add(ListingBlock.parse(bytes));
    }
    List<ListingEntry> entries = new ArrayList<>();
    for (var cursor = new ListingCursor(blocks); cursor.advance(); ) {
      entries.add(cursor.toEntry());
    }
    return entries;
  }

  @Override
  public CompletableFuture<Void> checkUpload(
      Transaction transaction,
      Position position,
      FileEntry file,
      String principal,
      long timestamp) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void recordChange(Transaction transaction, NamespaceChange change) {}
}
