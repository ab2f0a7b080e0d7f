package io.listguard.client;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A client's store, with retries. It is opened on first use, which metadata calls never make. */
final class StoreConnection implements Supplier<ObjectStore>, AutoCloseable {
  private final Supplier<ObjectStore> factory;
  private final Consumer<ObjectStore> releaser;
  private final UnaryOperator<ObjectMetadata> defaultEncryption;
  private final Runnable providerCloser;
  private final Scheduler scheduler;
  private final Duration timeout;
  private @Nullable RetryingObjectStore store;
  private @Nullable ObjectStore acquired;
  private boolean closed;

  StoreConnection(
      Supplier<ObjectStore> factory,
      Consumer<ObjectStore> releaser,
      UnaryOperator<ObjectMetadata> defaultEncryption,
      Runnable providerCloser,
      Scheduler scheduler,
      Duration timeout) {
    this.factory = factory;
    this.releaser = releaser;
    this.defaultEncryption = defaultEncryption;
    this.providerCloser = providerCloser;
    this.scheduler = scheduler;
    this.timeout = timeout;
  }

  /** As {@link ObjectStore#addDefaultEncryption}, without opening the store. */
  ObjectMetadata addDefaultEncryption(ObjectMetadata metadata) {
    return defaultEncryption.apply(metadata);
  }

  Duration getTimeout() {
    return timeout;
  }

  @Override
  public synchronized ObjectStore get() {
    if (closed) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "The client is closed");
    }
    if (store == null) {
      acquired = factory.get();
      store = new RetryingObjectStore(acquired, scheduler, timeout);
    }
    return store;
  }

  @Override
  public void close() {
    ObjectStore opened;
    synchronized (this) {
      closed = true;
      if (store != null) {
        store.stopRetries();
      }
      opened = acquired;
      acquired = null;
    }
    if (opened != null) {
      releaser.accept(opened);
    }
    providerCloser.run();
  }
}
