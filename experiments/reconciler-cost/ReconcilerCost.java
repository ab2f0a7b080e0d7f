package io.listguard.server.reconciler;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Target;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.s3api.S3Operation;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedGroup;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints counts per file for each phase of a file's life. run.sh adds the counting calls. */
public final class ReconcilerCost {
  /** The nightly mix of directory sizes. */
  private static final Map<Integer, Integer> JOB_COUNTS =
      new TreeMap<>(Map.of(10, 100, 100, 90, 1000, 30, 10_000, 6, 100_000, 1));

  private static final boolean COUNTS_TABLES = System.getenv("COUNT_TABLES") != null;
  private static final int FILE_COUNT = 200_000;
  private static final String ETAG = Hashing.md5().hashBytes(new byte[1]).toString();
  private static final Map<String, Long> COUNTS = new TreeMap<>();
  private static final ReconcilerFixture FIXTURE =
      new ReconcilerFixture(1, 2048, Map.of(), store -> {});

  public static void countEvent(String name, long count) {
    COUNTS.merge(name, count, Long::sum);
  }

  /** Counts an access in the total {@code name}, and in that of the table of {@code key}. */
  public static void countAccess(String name, ByteString key) {
    countEvent(name, 1);
    if (COUNTS_TABLES) {
      countEvent(
          name + " of " + Stream.of(Table.values()).filter(table -> table.contains(key)).toList(),
          1);
    }
  }

  private static void countWrite(RowBatch.Write write) {
    if (write instanceof RowBatch.Put put) {
      countAccess("row writes", put.key());
    } else if (write instanceof RowBatch.Delete delete) {
      countAccess("row writes", delete.key());
    } else {
      countEvent("range deletes", 1);
    }
  }

  private static PeerRequest countRequest(PeerRequest request) {
    countEvent(
        request.hasPartition()
            ? request.getPartition().getBodyCase().name()
            : request.getSequencer().getBodyCase().name(),
        1);
    return request;
  }

  public static void main(String[] arguments) {
    for (SimulatedGroup group : FIXTURE.cluster.getGroups()) {
      group.addCommitListener(batch -> batch.getWrites().forEach(ReconcilerCost::countWrite));
    }
    FIXTURE.cluster.setRequestFilter(ReconcilerCost::countRequest);
    Map<String, Integer> jobs = new LinkedHashMap<>();
    JOB_COUNTS.forEach(
        (size, count) -> IntStream.range(0, count).forEach(i -> jobs.put(size + "-" + i, size)));
    List.of("/a", "/a/b", "/a/b/c", "/a/b/c/_temporary").forEach(FIXTURE::createDirectory);
    Runnable reconcile = () -> FIXTURE.world.runFor(Duration.ofMinutes(8));
    reconcile.run();
    measurePhase("idle", reconcile);
    measurePhase(
        "create",
        () -> jobs.forEach((name, size) -> changeFiles("/a/b/c/_temporary/" + name, size, true)));
    jobs.keySet()
        .forEach(name -> FIXTURE.renamePath("/a/b/c/_temporary/" + name, "/a/b/c/" + name));
    measurePhase("copy", reconcile);
    measurePhase(
        "delete",
        () ->
            jobs.forEach(
                (name, size) -> {
                  if (size == 100_000) {
                    changeFiles("/a/b/c/" + name, size, false);
                  } else {
                    FIXTURE.deletePath("/a/b/c/" + name);
                  }
                }));
    measurePhase("prune", reconcile);
  }

  private static void measurePhase(String name, Runnable phase) {
    COUNTS.clear();
    countTotals(-1);
    phase.run();
    countTotals(1);
    System.out.print(name + ":");
    COUNTS.values().removeIf(count -> count == 0);
    COUNTS.forEach((key, count) -> System.out.printf(" %s %.4f,", key, 1.0 * count / FILE_COUNT));
    System.out.println(" pending " + FIXTURE.getBacklog("/a").getPendingCount());
  }

  private static void countTotals(int sign) {
    countEvent(
        "CPU us", sign * ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000);
    for (S3Operation operation : S3Operation.values()) {
      countEvent("store " + operation, sign * FIXTURE.bucket.getRequestCount(operation));
    }
  }

  private static void changeFiles(String path, int fileCount, boolean create) {
    if (create) {
      FIXTURE.createDirectory(path);
    }
    ObjectStore store = FIXTURE.bucket.connect(FIXTURE.world);
    UploadLease lease = FIXTURE.requestLease(0);
    var parent = FIXTURE.awaitCall(node -> node.namespace().resolve(NamespacePath.parse(path)));
    for (List<Integer> numbers :
        Lists.partition(IntStream.range(0, fileCount).boxed().toList(), 200)) {
      long timestamp = FIXTURE.awaitCall(node -> node.namespace().getIndex().takeTimestamp());
      FIXTURE.world.await(
          Futures.runAll(
              numbers,
              number -> {
                String name =
                    "/part-%06d-3f2a9c1e-7b4d-4e0a-9c55-0d1f6a7e2b38.parquet".formatted(number);
                var target = Target.newBuilder().setPath(path + name).setParent(parent);
                var request = MutationRequest.newBuilder();
                request
                    .getRequestIdBuilder()
                    .setTimestamp(timestamp)
                    .setRandomLow(FIXTURE.world.getRandom().nextLong());
                if (create) {
                  var boundPath = NamespacePath.parse(path + name);
                  String key =
                      lease.getKeyPrefix()
                          + StagingKeySuffix.createSuffix(FIXTURE.world.getRandom(), boundPath)
                          + StagingKeySuffix.formatDirectoryId(parent.getDirectoryId());
                  store.putObject(key, ByteBuffer.allocate(1), ObjectMetadata.EMPTY, null);
                  var file = FileEntry.newBuilder().setObjectKey(key).setLength(1).setEtag(ETAG);
                  request.getCreateFileBuilder().setTarget(target).setFile(file);
                } else {
                  request.getDeleteBuilder().setTarget(target);
                }
                return FIXTURE.callWithRetries(
                    node ->
                        node.namespace()
                            .mutate(
                                request.build(),
                                ReconcilerFixture.PRINCIPAL,
                                false,
                                Duration.ofSeconds(15)));
              }));
    }
  }
}
