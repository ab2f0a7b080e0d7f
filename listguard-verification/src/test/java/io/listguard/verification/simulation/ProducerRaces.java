package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RaceDriver.STAGING_PREFIX;
import static io.listguard.verification.simulation.RaceDriver.TEMPORARY_PATH;

import com.google.common.base.Preconditions;
import io.listguard.server.index.format.Table;
import io.listguard.simulator.DirectAccess;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.simulation.MessageGates.Gate;
import io.listguard.verification.simulation.MessageGates.Message;
import java.time.Duration;

/** The races with a direct writer, which changes the bucket directly. */
final class ProducerRaces {
  private static final int LISTING_COUNT = 40;

  /** A tombstone is retained for 240 lag bounds. */
  private static final int LATEST_REAPPEARANCE_LAG_BOUNDS = 220;

  private final RaceDriver driver;
  private final String path;
  private final String key;

  ProducerRaces(RaceDriver driver) {
    this.driver = driver;
    path = driver.paths.get(0);
    key = path.substring(1);
  }

  /** A direct writer replaces a file's object just before the file is deleted. */
  void overwriteOwnedObject() {
    driver.addStoreFiles(path);
    driver.importRoot();
    driver.producer.writeForeignObject(key);
    driver.world.runFor(Duration.ofSeconds(1));
    driver.runCalls(new Call.Delete(path, false));
    driver.watchNamespace(2);
  }

  /** The store omits an adopted object from an import's first check, or a copy from both. */
  void hideObjectDuringImport() {
    Call.Put put = driver.generatePut(path);
    boolean copied = driver.takeVariantBit();
    hideObjectFromFirstCheck(put, copied);
    driver.watchNamespace(copied ? 4 : 0);
    driver.producer.writeObject(key, put.content());
    driver.inspector.awaitConvergence();
  }

  /** A file is overwritten after an import's second check has missed its old object. */
  void delayImportCheck() {
    hideObjectFromFirstCheck(driver.generatePut(path), /* copied= */ false);
    Gate reply = driver.suspendCalls(Message.ofListing(key).toReply());
    driver.runCalls(driver.generatePut(path));
    reply.releaseMessages();
    driver.awaitRoundTrips();
  }

  private void hideObjectFromFirstCheck(Call.Put put, boolean copied) {
    if (copied) {
      driver.runCalls(put);
    } else {
      driver.producer.writeObject(key, put.content());
      driver.inspector.history().addExisting(put);
    }
    driver.importRoot();
    driver.deployment.bucket.deleteObject(key);
    driver.inspector.startImport();
    driver.waitUntil(() -> driver.deployment.cluster.countRows(Table.SLOT_TASK) > 0);
  }

  /** A file's staging object has other bytes while its first copy is attempted. */
  void replaceCopySource() {
    Call.Put put = driver.generatePut(TEMPORARY_PATH);
    driver.runCalls(put);
    String stagingKey = driver.listObjects(STAGING_PREFIX).get(0).key();
    driver.producer.writeObject(stagingKey, driver.generatePut(path).content());
    driver.world.runFor(driver.lag);
    driver.runCalls(new Call.Rename(TEMPORARY_PATH, path, false));
    driver.suspendCalls(new Message("copyObject", "", false)).releaseMessages();
    driver.awaitRoundTrips();
    driver.producer.writeObject(stagingKey, put.content());
    driver.world.runFor(driver.lag);
  }

  /** An object has the name of a directory, which is then deleted. */
  void writeShadowedObject() {
    driver.producer.writeForeignObject(key);
    driver.addStoreFiles(path + "/a");
    driver.runCalls(new Call.Lookup(path), new Call.Delete(path, true));
    driver.watchNamespace(4);
  }

  /** An object is added to a merged directory that was listed often. */
  void writeAfterListings() {
    for (int i = 0; i < LISTING_COUNT; i++) {
      driver.runCalls(new Call.ListDirectory("/", false));
    }
    driver.watchNamespace(3);
    driver.addStoreFiles(path);
  }

  /**
   * Long after a delete or rename was verified, the store shows the old object again, and the
   * bucket is imported. Throws unless a node raises the lag alarm.
   */
  void showDeletedObjectAgain() {
    boolean nested = driver.takeVariantBit();
    boolean imported = driver.takeVariantBit();
    String objectKey = nested ? key + "/a" : key;
    driver.addStoreFiles("/" + objectKey);
    var store = new DirectAccess(driver.deployment.bucket.getControl(), driver.world);
    Runnable reappearance = store.captureObject(objectKey);
    if (imported) {
      driver.importRoot();
    }
    String removedPath = driver.takeVariantBit() ? "/" + objectKey : path;
    driver.runCalls(
        driver.takeVariantBit()
            ? new Call.Rename(removedPath, driver.paths.get(1), false)
            : new Call.Delete(removedPath, true));
    driver.inspector.awaitConvergence();
    boolean late = driver.world.getRandom().nextInt(16) == 0;
    driver.world.runFor(driver.lag.multipliedBy(late ? LATEST_REAPPEARANCE_LAG_BOUNDS : 1));
    reappearance.run();
    driver.watchNamespace(2);
    driver.runCalls(new Call.Read("/" + objectKey));
    driver.importRoot();
    driver.watchNamespace(1);
    Preconditions.checkState(
        driver.deployment.countLagAlarms() > 0, "No lag alarm for the deleted '%s'", objectKey);
    store.deleteObject(objectKey);
    driver.world.runFor(driver.lag);
  }

  /** A client of a second cluster on the same bucket tries to delete a file of the first. */
  void startSecondCluster() {
    driver.addStoreFiles(path);
    Deployment.Client client =
        driver
            .deployment
            .startSecondCluster()
            .startClient(0, /* singleNode= */ false, Inspector.CALL_TIMEOUT);
    driver.world.await(ClientCalls.executeCall(client.api(), new Call.Delete(path, false)));
    driver.watchNamespace(4);
  }
}
