package io.listguard.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.listguard.common.SystemScheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends tasks through one node to the workers of three. */
class WorkerPoolTest {
  private static final Set<Integer> NODE_IDS = Set.of(0, 1, 2);
  private static final ByteString CONTENT = ByteString.copyFromUtf8("content");
  private static final BackupSegment SEGMENT =
      BackupSegment.newBuilder()
          .setObjectKey(SegmentStore.PREFIX + "key")
          .setByteCount(CONTENT.size())
          .setSha256(
              SegmentStore.toBytes(Hashing.sha256().newHasher().putBytes(CONTENT.toByteArray())))
          .build();

  private final SystemScheduler scheduler = new SystemScheduler("test", 1);
  private final Map<Integer, NodeWorkers> nodes = new ConcurrentHashMap<>();
  private final List<Integer> readingNodeIds = new CopyOnWriteArrayList<>();
  private volatile IntConsumer beforeRead = nodeId -> {};

  @BeforeEach
  void startNodes() {
    NODE_IDS.forEach(this::startNode);
  }

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(NodeWorkers::close);
    scheduler.close();
  }

  private void startNode(int nodeId) {
    var peers = new NodeBackups.Peers(nodeId, () -> NODE_IDS, this::sendToPeer);
    nodes.put(nodeId, new NodeWorkers(scheduler, peers, new Connection(nodeId)));
  }

  private CompletableFuture<Response> sendToPeer(int nodeId, Request request, Duration timeout) {
    NodeWorkers node = nodes.get(nodeId);
    return node == null
        ? CompletableFuture.failedFuture(new IOException("down"))
        : node.handleTask(request.getBackup())
            .thenApply(
                result ->
                    Response.newBuilder()
                        .setBackup(BackupResponse.newBuilder().setTaskResult(result))
                        .build());
  }

  private void runTasks(int count, BackupSegment segment) throws IOException {
    var pool = WorkerPool.openForRestore(new Connection(0));
    for (int i = 0; i < count; i++) {
      pool.runTask(BackupTask.newBuilder().setVerifySegment(segment));
    }
  }

  @Test
  void tasksSpreadOverTheNodes() throws IOException {
    runTasks(6, SEGMENT);

    assertThat(readingNodeIds).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
  }

  @Test
  void theTasksOfANodeThatIsDownGoToAnother() throws IOException {
    nodes.remove(1).close();

    runTasks(6, SEGMENT);

    assertThat(readingNodeIds).hasSize(6).containsOnly(0, 2);
  }

  @Test
  void aSlowTaskRunsOnce() throws IOException {
    beforeRead = nodeId -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1200));

    runTasks(1, SEGMENT);

    assertThat(readingNodeIds).hasSize(1);
  }

  @Test
  void aTaskThatARestartHasLostIsRepeated() throws IOException {
    var repeated = new CompletableFuture<Void>();
    beforeRead =
        nodeId -> {
          if (nodeId == 1) {
            nodes.get(nodeId).close();
            startNode(nodeId);
            repeated.join();
          }
          repeated.complete(null);
        };

    runTasks(1, SEGMENT);

    assertThat(readingNodeIds).containsExactly(1, 2);
  }

  @Test
  void aTaskThatFailsEverywhereFailsWithItsMessage() {
    assertThatThrownBy(() -> runTasks(1, SEGMENT.toBuilder().clearSha256().build()))
        .hasMessageContaining("is damaged");
    assertThatThrownBy(() -> runTasks(1, SEGMENT.toBuilder().setObjectKey("table/file").build()))
        .hasMessageContaining("needs an object_key under");
  }

  /** Its store has only {@link #SEGMENT}. */
  private final class Connection implements BackupConnection {
    private final int nodeId;

    Connection(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public BackupResponse sendRequest(BackupRequest.Builder request) {
      NodeWorkers node = nodes.get(nodeId);
      var response = BackupResponse.newBuilder();
      return (request.hasRunTask()
              ? response.setTaskResult(node.handleTask(request.build()).join())
              : response.setWorkerCount(node.getClusterWorkerCount()))
          .build();
    }

    @Override
    public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) {
      readingNodeIds.add(nodeId);
      beforeRead.accept(nodeId);
      ObjectStore store =
          Reflection.newProxy(
              ObjectStore.class,
              (proxy, method, arguments) -> {
                CONTENT.copyTo((ByteBuffer) arguments[3]);
                return completedFuture(CONTENT.size());
              });
      return request.apply(store).join();
    }

    @Override
    public void sleep(Duration duration) {}

    @Override
    public Executor getExecutor() {
      return Runnable::run;
    }

    @Override
    public void reportProgress(String message) {}
  }
}
