package io.listguard.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.protocol.wire.GatewayKeyPair;
import io.listguard.protocol.wire.KeyPairList;
import io.listguard.protocol.wire.Principal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The key pairs of the valid tokens. At most one request to the index is in flight, however many
 * unknown access key ids arrive.
 *
 * <p>Invariant: a key pair is reported as unknown only by a read that started after the question,
 * so a new token is usable at once.
 */
final class KeyPairCache {
  /** Equals the interval at which index nodes read the revocations. */
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  record Credential(Principal principal, SignatureV4 signer) {}

  private record Snapshot(Map<String, Credential> byAccessKey, long startNanos) {
    Optional<Credential> findCredential(String accessKey) {
      return Optional.ofNullable(byAccessKey.get(accessKey));
    }
  }

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<KeyPairList>> reader;
  private volatile Snapshot latest = new Snapshot(Map.of(), 0);
  private CompletableFuture<Snapshot> lastRead = completedFuture(latest);
  private boolean lastReadStarted = true;

  KeyPairCache(Scheduler scheduler, Supplier<CompletableFuture<KeyPairList>> reader) {
    this.scheduler = scheduler;
    this.reader = reader;
  }

  CompletableFuture<Optional<Credential>> findCredential(String accessKey) {
    Snapshot known = latest;
    Optional<Credential> cached = known.findCredential(accessKey);
    return cached.isPresent() && scheduler.nanoTime() - known.startNanos() < MAX_AGE.toNanos()
        ? completedFuture(cached)
        : joinNextRead().thenApply(snapshot -> snapshot.findCredential(accessKey));
  }

  private synchronized CompletableFuture<Snapshot> joinNextRead() {
    if (lastReadStarted) {
      lastReadStarted = false;
      lastRead =
          lastRead
              .handle((snapshot, failure) -> true)
              .thenComposeAsync(unused -> startRead(), scheduler);
    }
    return lastRead;
  }

  private CompletableFuture<Snapshot> startRead() {
    synchronized (this) {
      lastReadStarted = true;
    }
    long startNanos = scheduler.nanoTime();
    return reader
        .get()
        .thenApply(
            list -> {
              Map<String, Credential> credentials = new HashMap<>();
              for (GatewayKeyPair pair : list.getKeyPairsList()) {
                credentials.put(
                    pair.getAccessKey(),
                    new Credential(pair.getPrincipal(), new SignatureV4(pair.getSecretKey())));
              }
              var snapshot = new Snapshot(credentials, startNanos);
              latest = snapshot;
              return snapshot;
            });
  }
}
