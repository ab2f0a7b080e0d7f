package io.listguard.client;

import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client's store, with retries. It is opened on first use, which metadata calls never make. */
final class StoreConnection implements Supplier<ObjectStore>, AutoCloseable {
  private final Supplier<ObjectStore> factory;
  private final boolean owned;
  private final Scheduler scheduler;
  private final Duration timeout;
  private @Nullable ObjectStore store;
  private boolean closed;

  StoreConnection(
      Supplier<ObjectStore> factory, boolean owned, Scheduler scheduler, Duration timeout) {
    this.factory = factory;
    this.owned = owned;
    this.scheduler = scheduler;
    this.timeout = timeout;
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
      store = new RetryingObjectStore(factory.get(), scheduler, timeout);
    }
    return store;
  }

  @Override
  public void close() {
    ObjectStore opened;
    synchronized (this) {
      closed = true;
      opened = store;
    }
    if (owned && opened != null) {
      opened.close();
    }
  }
}
