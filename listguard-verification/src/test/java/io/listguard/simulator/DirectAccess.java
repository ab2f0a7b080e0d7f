package io.listguard.simulator;

import com.google.protobuf.ByteString;
import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.s3api.S3Backend.WriteCondition;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.StoredObject;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A second endpoint of an {@link InMemoryObjectStore}. Its writes lag like any other, but take
 * effect during the call, meet no request fault and are not in the store's request log.
 */
public final class DirectAccess {
  private final ShardRouter router;
  private final SimulatedBucket bucket;

  public DirectAccess(SimulatorControl control, Scheduler scheduler) {
    router = new ShardRouter(1, control::send);
    bucket =
        new SimulatedBucket(
            router, scheduler, new FaultInjector(scheduler, Settings.DEFAULTS), request -> {});
  }

  public void putObject(String key, byte[] content, ObjectMetadata metadata) {
    var writer = bucket.openWriter(key, metadata, WriteCondition.NONE).join();
    writer.write(ByteBuffer.wrap(content)).thenCompose(unused -> writer.commit()).join();
  }

  public void deleteObject(String key) {
    router.writeKey(KeyWrite.newBuilder().setKey(ByteString.copyFromUtf8(key)), false).join();
  }

  /** Returns the object at {@code key} without lag. */
  public Optional<ObjectHead> findHead(String key) {
    return findObject(key).map(object -> new ContentReader(router, key, object).getHead());
  }

  /**
   * Returns an action that makes the store show the current object at {@code key} again, with its
   * original date, as a replica that missed a delete does.
   */
  public Runnable captureObject(String key) {
    StoredObject object = findObject(key).orElseThrow();
    return () ->
        router
            .writeKey(
                KeyWrite.newBuilder().setKey(ByteString.copyFromUtf8(key)).setObject(object), false)
            .join();
  }

  private Optional<StoredObject> findObject(String key) {
    return router.readKey(ByteString.copyFromUtf8(key), /* consistent= */ true).join();
  }
}
