package io.listguard.cli;

import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.server.NodeSettings;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.replication.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the store's quick probes before the first start of a new cluster's node.
 *
 * <p>Invariant: they precede every write to the data directory, so a restart repeats a failed
 * check.
 */
final class NewClusterCheck {
  private static final Logger LOG = LoggerFactory.getLogger(NewClusterCheck.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private NewClusterCheck() {}

  static void checkStoreIfNew(Settings settings) throws IOException, InterruptedException {
    S3Config config = S3Config.fromSettings(settings);
    if (!DataDirectory.isInitialized(settings.get(NodeSettings.DATA_DIRECTORY))
        && !hasOwnershipObject(config, settings.get(NodeSettings.INCARNATION))) {
      StoreCommand.checkStore(config, settings.get(NodeSettings.LAG_BOUND), /* quick= */ true);
    }
  }

  /** Waits for an answer, because the store may be started after the node. */
  private static boolean hasOwnershipObject(S3Config config, long incarnation)
      throws IOException, InterruptedException {
    String key = OwnershipObjects.formatKey(incarnation);
    try (var store = new S3ObjectStore(config)) {
      while (true) {
        try {
          return store
              .listObjects(ListRequest.ofPrefix(key))
              .get()
              .streamKeys()
              .anyMatch(key::equals);
        } catch (ExecutionException e) {
          Throwable cause = Futures.unwrap(e);
          if (!(cause instanceof ObjectStoreException failure && failure.isTransient())) {
            throw new IOException("Cannot check " + config + ": " + cause.getMessage(), e);
          }
          LOG.warn("Waiting for the store: {}", cause.getMessage());
          Thread.sleep(RETRY_DELAY.toMillis());
        }
      }
    }
  }
}
