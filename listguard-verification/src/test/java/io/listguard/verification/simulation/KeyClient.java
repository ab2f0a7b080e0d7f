package io.listguard.verification.simulation;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.gateway.GatewayBackends;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.s3api.S3Backend;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import io.listguard.verification.simulation.RecordedCall.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One process with a Java client and a gateway on top of it, both addressed by object key. */
final class KeyClient {
  private static final Duration IMPORT_REQUEST_TIMEOUT = Duration.ofMinutes(3);

  final SimulatedProcess process;
  private final ListGuardClient api;
  private final S3Backend gateway;

  KeyClient(Deployment deployment, Deployment.Client client) {
    process = client.process();
    api = client.api();
    gateway = GatewayBackends.createBackend(api, deployment.connectStore(process), process);
  }

  /** Several {@code requests} are one atomic batch of deletes and renames. */
  CompletableFuture<Outcome> sendRequests(List<Request> requests) {
    Request first = requests.get(0);
    if (first.gateway()) {
      return Futures.recover(
          callGateway(() -> sendToGateway(first)).thenApply(unused -> Outcome.APPLIED),
          S3Exception.class,
          failure -> CompletableFuture.completedFuture(classifyFailure(first, failure)));
    }
    return ClientCalls.recoverFailure(
            sendToIndex(requests).thenApply(unused -> new Result.Applied()))
        .thenApply(result -> classifyResult(first, result));
  }

  private <T> CompletableFuture<T> callGateway(Supplier<CompletableFuture<T>> call) {
    return gateway.intercept(S3Operation.GET, "", /* hasBody= */ false, call);
  }

  /** A gateway call has several steps, so most of its failures leave the outcome unknown. */
  private static Outcome classifyFailure(Request request, S3Exception failure) {
    return switch (failure.getCode()) {
      case NO_SUCH_KEY, PRECONDITION_FAILED, INVALID_ARGUMENT, INVALID_REQUEST ->
          request.kind() == Kind.DELETE ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
      default -> Outcome.UNKNOWN;
    };
  }

  /** The request for an import has no id, so a refused one may still arrive. */
  private static Outcome classifyResult(Request request, Result result) {
    if (result instanceof Result.Applied) {
      return Outcome.APPLIED;
    }
    return result instanceof Result.Unknown || (request.kind() == Kind.IMPORT && !result.isAnswer())
        ? Outcome.UNKNOWN
        : Outcome.NOT_APPLIED;
  }

  private CompletableFuture<?> sendToGateway(Request request) {
    var condition = new WriteCondition(null, /* expectAbsent= */ !request.forced());
    return switch (request.kind()) {
      case PUT -> {
        ObjectVersion version = Objects.requireNonNull(request.version());
        yield gateway
            .openWriter(request.key(), version.metadata(), condition)
            .thenCompose(
                writer ->
                    writer
                        .write(ByteBuffer.wrap(version.content().toBytes()))
                        .thenCompose(unused -> writer.commit()));
      }
      case RENAME -> gateway.renameObject(request.key(), request.destination(), condition);
      case DELETE -> gateway.deleteObject(request.key());
      case CREATE_DIRECTORY, IMPORT, ADOPT, RELEASE ->
          throw new IllegalArgumentException("The gateway does not take " + request);
    };
  }

  private CompletableFuture<?> sendToIndex(List<Request> requests) {
    Request first = requests.get(0);
    String path = "/" + first.key();
    return switch (first.kind()) {
      case PUT -> {
        ObjectVersion version = Objects.requireNonNull(first.version());
        CreateOptions options = first.forced() ? CreateOptions.OVERWRITE : CreateOptions.EXCLUSIVE;
        yield api.putAsync(
            path, version.content().toBytes(), options.withMetadata(version.metadata()));
      }
      case CREATE_DIRECTORY -> api.createDirectoryAsync(path);
      case IMPORT ->
          api.sendOverlayAsync(
              OverlayRequest.newBuilder().setStartImport(path).build(), IMPORT_REQUEST_TIMEOUT);
      case ADOPT -> api.adoptAsync(path);
      case RELEASE -> api.releaseAsync(path);
      case RENAME, DELETE -> {
        var batch = new Batch();
        requests.forEach(request -> addToBatch(request, batch));
        yield api.applyAsync(batch);
      }
    };
  }

  private static void addToBatch(Request request, Batch batch) {
    if (request.kind() == Kind.RENAME) {
      batch.rename("/" + request.key(), "/" + request.destination(), request.forced());
    } else {
      batch.delete(
          "/" + request.key(),
          request.forced() ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY);
    }
  }

  /** Returns what a lookup, read or listing shows, by full key, and nothing if it fails. */
  CompletableFuture<List<ListedEntry>> runQuery(Call query) {
    String key = query.path().substring(1);
    return ClientCalls.executeCall(api, query)
        .thenApply(
            result -> {
              if (result instanceof Result.FoundFile file) {
                return List.of(new ListedEntry(key, file.length()));
              }
              if (result instanceof Result.Listed listed) {
                String prefix = key.isEmpty() ? "" : key + "/";
                return listed.entries().stream()
                    .map(entry -> new ListedEntry(prefix + entry.name(), entry.length()))
                    .toList();
              }
              return result instanceof Result.FoundDirectory && !key.isEmpty()
                  ? List.of(new ListedEntry(key + "/", 0))
                  : List.of();
            });
  }

  /** Returns the entries of the pages that the gateway answers. */
  CompletableFuture<List<ListedEntry>> listThroughGateway(ListRequest request) {
    List<ListedEntry> entries = new ArrayList<>();
    return Futures.recover(
        callGateway(
                () ->
                    ListPages.visit(
                        gateway::listObjects,
                        request,
                        page -> {
                          page.objects()
                              .forEach(
                                  object ->
                                      entries.add(new ListedEntry(object.key(), object.size())));
                          page.commonPrefixes()
                              .forEach(prefix -> entries.add(new ListedEntry(prefix, 0)));
                          return CompletableFuture.completedFuture(true);
                        }))
            .thenApply(unused -> entries),
        S3Exception.class,
        failure -> CompletableFuture.completedFuture(entries));
  }

  /**
   * Returns the length and the MD5 of a file's bytes, and the attributes that the gateway shows.
   */
  CompletableFuture<Optional<ObjectHead>> readFile(String key) {
    return ClientCalls.executeCall(api, new Call.Read("/" + key))
        .thenCompose(
            result ->
                result instanceof Result.FoundFile file
                    ? readAttributes(key)
                        .thenApply(
                            found ->
                                found.map(
                                    metadata ->
                                        new ObjectHead(
                                            new ObjectSummary(
                                                key, file.length(), file.etag(), Instant.EPOCH),
                                            metadata)))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  private CompletableFuture<Optional<ObjectMetadata>> readAttributes(String key) {
    return Futures.recover(
        callGateway(
                () ->
                    gateway
                        .openReader(key, /* headOnly= */ true)
                        .thenCompose(S3Backend.ObjectReader::readMetadata))
            .thenApply(Optional::of),
        S3Exception.class,
        failure -> CompletableFuture.completedFuture(Optional.empty()));
  }
}
