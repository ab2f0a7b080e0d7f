package io.listguard.server.testing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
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
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.namespace.NamespaceService;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A blocking client of a simulated cluster whose nodes run services of type {@code S}. */
public abstract class NamespaceFixture<S extends NamespaceFixture.NamespaceProvider> {
  public static final String PRINCIPAL = "test";

  /** That of a client with the default timeout. */
  public static final Duration CONFLICT_TIMEOUT = Duration.ofSeconds(6);

  /** The services of one node. */
  public interface NamespaceProvider {
    NamespaceService namespace();
  }

  public final SimulatedScheduler world;

  protected NamespaceFixture(long seed) {
    world = new SimulatedScheduler(seed);
  }

  protected abstract SimulatedCluster<S> getCluster();

  /** Creates or overwrites the file at {@code path}. */
  public void commitFile(String path, FileEntry.Builder file) {
    var create = CreateFile.newBuilder().setTarget(resolveTarget(path)).setOverwrite(true);
    applyMutation(MutationRequest.newBuilder().setCreateFile(create.setFile(file)));
  }

  public CompletableFuture<Void> sleepRandomly() {
    return world.sleep(Duration.ofMillis(1L << world.getRandom().nextInt(6)));
  }

  /** Runs {@code action} on random nodes until it has a definite result. */
  public <T> CompletableFuture<T> callWithRetries(Function<S, CompletableFuture<T>> action) {
    var attempt = new CompletableFuture<T>();
    SimulatedCluster.Node<S> node = getCluster().getRandomNode();
    node.process()
        .execute(() -> Futures.forward(Futures.call(() -> action.apply(node.services())), attempt));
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
            && List.of(
                    ErrorCode.UNAVAILABLE,
                    ErrorCode.OVERLOADED,
                    ErrorCode.OUTCOME_UNKNOWN,
                    ErrorCode.STORE_UNAVAILABLE)
                .contains(refusal.getCode()));
  }

  @CanIgnoreReturnValue
  public <T> T awaitCall(Function<S, CompletableFuture<T>> action) {
    return world.await(callWithRetries(action));
  }

  public Entry lookUp(NamespacePath path) {
    return awaitCall(node -> node.namespace().lookUp(path));
  }

  public void createDirectory(String path) {
    var create = CreateDirectory.newBuilder().setTarget(resolveTarget(path));
    applyMutation(MutationRequest.newBuilder().setCreateDirectory(create));
  }

  public void deletePath(String path) {
    var delete = Delete.newBuilder().setTarget(resolveTarget(path)).setRecursive(true);
    applyMutation(MutationRequest.newBuilder().setDelete(delete));
  }

  public void renamePath(String source, String destination) {
    var rename = Rename.newBuilder().setSource(resolveTarget(source));
    applyMutation(
        MutationRequest.newBuilder().setRename(rename.setDestination(resolveTarget(destination))));
  }

  public Target resolveTarget(String path) {
    NamespacePath parent = NamespacePath.parse(path).getParent();
    var handle = awaitCall(node -> node.namespace().resolve(parent));
    return Target.newBuilder().setPath(path).setParent(handle).build();
  }

  public static List<ListingEntry> decodeEntries(RpcMessage<ListResponse> reply) {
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

  @CanIgnoreReturnValue
  public MutationResponse applyMutation(MutationRequest.Builder request) {
    request
        .getRequestIdBuilder()
        .setTimestamp(awaitCall(node -> node.namespace().getIndex().takeTimestamp()))
        .setRandomLow(world.getRandom().nextLong());
    return awaitCall(
        node ->
            node.namespace()
                .mutate(request.build(), PRINCIPAL, /* fromGateway= */ false, CONFLICT_TIMEOUT));
  }
}
