package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.TreePinner;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.PathResolver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Issues and checks continuation tokens. A token holds all its state, so any node accepts it.
 *
 * <p>Invariant: up to {@link #MAX_SNAPSHOT_AGE}, a token's snapshot stays readable for at least
 * half the history retention after the token is issued. Short listings need no pin for that. A
 * longer one pins its own tree if it can, and otherwise the history of the whole index.
 */
final class ContinuationTokens {
  /** A pin holds back history, so it is not renewed forever. */
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofHours(6);

  /** A page waits this long for the pin of its tree, and then pins the whole index once more. */
  private static final Duration MAX_PIN_WAIT = Duration.ofSeconds(1);

  private static final int MAX_REMEMBERED_TREE_COUNT = 10_000;

  private final Index index;
  private final PathResolver paths;
  private final TreePinner pinner;
  private final Cache<TreePinner.Tree, CompletableFuture<Boolean>> treePins =
      Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_TREE_COUNT).executor(Runnable::run).build();
  private final ListingConfig config;

  ContinuationTokens(Index index, PathResolver paths, ListingConfig config) {
    this.paths = paths;
    pinner = new TreePinner(index);
    this.index = index;
    this.config = config;
  }

  /** Returns the content of the request's token. Its timestamp is 0 for a first page. */
  ListContinuation parseToken(NamespacePath path, ListRequest request) {
    if (request.getContinuationToken().isEmpty()) {
      return ListContinuation.getDefaultInstance();
    }
    ListContinuation token = ListingReplies.parseToken(request);

    // A position in a recursive listing is also one among the children.
    if ((token.getQueryHash() != hashQuery(path, request)
            && token.getQueryHash()
                != hashQuery(path, request.toBuilder().setRecursive(true).build()))
        || token.getTimestamp() <= 0) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "continuation_token was not issued for this path, recursive and name_prefix");
    }
    if (token.getIncarnation() != config.incarnation()) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, "continuation_token is from another cluster incarnation");
    }
    return token;
  }

  /** Returns the token for the entries after {@code page}, which {@code previous} led to. */
  CompletableFuture<ByteString> issueToken(
      NamespacePath path, ListRequest request, ListContinuation previous, Page page) {
    long now = index.getLatestTimestamp();
    long retentionNanos = config.historyRetention().toNanos();
    var token =
        ListContinuation.newBuilder()
            .setIncarnation(config.incarnation())
            .setQueryHash(hashQuery(path, request))
            .setTimestamp(page.timestamp())
            .setRetainedUntil(
                Math.max(previous.getRetainedUntil(), page.timestamp() + retentionNanos))
            .setLastKey(page.getLastKey())
            .setTreePinned(previous.getTreePinned());
    if (token.getRetainedUntil() - now >= retentionNanos / 2
        || now - page.timestamp() > MAX_SNAPSHOT_AGE.toNanos()) {
      return CompletableFuture.completedFuture(token.build().toByteString());
    }
    token.setRetainedUntil(now + retentionNanos);
    return (previous.getTreePinned()
            ? CompletableFuture.completedFuture(true)
            : tryPinTree(path, request.getRecursive(), page.timestamp()))
        .thenCompose(
            pinned -> {
              token.setTreePinned(pinned);
              return pinned
                  ? pinner.renewPin(page.timestamp(), now)
                  : index.pinSnapshot(page.timestamp(), config.historyRetention());
            })
        .thenApply(unused -> token.build().toByteString());
  }

  /** Returns false if the tree cannot be pinned, or not yet. A pin in progress continues. */
  private CompletableFuture<Boolean> tryPinTree(
      NamespacePath path, boolean recursive, long timestamp) {
    return paths
        .locate(path, timestamp)
        .thenCompose(
            location -> {
              if (!(location instanceof Location.Directory found)) {
                return CompletableFuture.completedFuture(false);
              }
              List<Long> pathIds =
                  ImmutableList.<Long>builder()
                      .add(DirectoryIds.ROOT)
                      .addAll(found.directory().pathIds())
                      .build();
              var tree = new TreePinner.Tree(pathIds, recursive, timestamp);
              var result = new CompletableFuture<Boolean>();
              index.getScheduler().schedule(MAX_PIN_WAIT, () -> result.complete(false));
              Futures.addCallback(
                  treePins.get(tree, pinner::pinTree),
                  result::complete,
                  failure -> {
                    treePins.invalidate(tree);
                    result.complete(false);
                  });
              return result;
            });
  }

  private static long hashQuery(NamespacePath path, ListRequest request) {
    String query = path + "\0" + request.getRecursive() + request.getNamePrefix();
    return Hashing.farmHashFingerprint64().hashString(query, UTF_8).asLong();
  }
}
