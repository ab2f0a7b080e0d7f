package io.listguard.objectstore.s3;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a provider, which may block, off the event loops. The provider has its own cache and renews
 * credentials before they expire, so this class only asks it regularly.
 *
 * <p>Invariant: at most one call of the provider runs. A request waits for it only if there are no
 * credentials yet or the store has refused them, so a slow or failing provider delays nothing else.
 */
final class CredentialsCache {
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("store-credentials-%d").build());

  private final Supplier<StoreCredentials> provider;
  private final Ticker ticker;
  private volatile RequestSigner.@Nullable Key current;
  private volatile long refreshNanos;
  private volatile boolean everLoaded;
  private @Nullable CompletableFuture<RequestSigner.Key> refresh;

  CredentialsCache(Supplier<StoreCredentials> provider, Ticker ticker) {
    this.provider = provider;
    this.ticker = ticker;
  }

  CompletableFuture<RequestSigner.Key> getKey() {
    RequestSigner.Key key = current;
    if (key == null) {
      return Futures.recover(
          startRefresh().copy().orTimeout(WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS),
          Exception.class,
          failure -> {
            throw new ObjectStoreException(
                everLoaded ? Kind.UNAVAILABLE : Kind.REJECTED,
                "The credentials provider of the store failed: " + failure,
                failure);
          });
    }
    if (ticker.read() - refreshNanos > REFRESH_INTERVAL.toNanos()) {
      var unused = startRefresh(); // After a failure, the key is used until the store refuses it.
    }
    return CompletableFuture.completedFuture(key);
  }

  /** Makes the next request wait for the provider, unless it has already replaced {@code key}. */
  synchronized void invalidate(RequestSigner.Key key) {
    if (key.equals(current)) {
      current = null;
    }
  }

  private synchronized CompletableFuture<RequestSigner.Key> startRefresh() {
    if (refresh == null || refresh.isDone()) {
      refreshNanos = ticker.read();
      refresh = CompletableFuture.supplyAsync(provider, THREADS).thenApply(this::acceptCredentials);
    }
    return refresh;
  }

  private synchronized RequestSigner.Key acceptCredentials(StoreCredentials credentials) {
    var key = new RequestSigner.Key(credentials);
    current = key;
    everLoaded = true;
    return key;
  }
}
