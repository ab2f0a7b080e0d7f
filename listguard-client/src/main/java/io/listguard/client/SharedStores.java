package io.listguard.client;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.objectstore.s3.StoreCredentials;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a JVM's clients with equal settings and credentials one store, and so one bounded pool of
 * connections. With a pool each, their connections can outnumber the host's ephemeral ports.
 */
final class SharedStores {
  private record Key(S3Config config, @Nullable Supplier<StoreCredentials> provider) {}

  private static final BiMap<Key, ObjectStore> STORES = HashBiMap.create();
  private static final Multiset<ObjectStore> REFERENCES = HashMultiset.create();

  private SharedStores() {}

  static synchronized ObjectStore acquireStore(
      S3Config config, @Nullable Supplier<StoreCredentials> provider) {
    ObjectStore store =
        STORES.computeIfAbsent(
            new Key(config, provider),
            unused ->
                provider == null ? new S3ObjectStore(config) : new S3ObjectStore(config, provider));
    REFERENCES.add(store);
    return store;
  }

  /** Closes {@code store} with its last reference. */
  static synchronized void releaseStore(ObjectStore store) {
    if (REFERENCES.remove(store, 1) == 1) {
      STORES.inverse().remove(store);
      store.close();
    }
  }
}
