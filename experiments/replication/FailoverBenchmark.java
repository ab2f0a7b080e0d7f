package io.listguard.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.server.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Fails a random node of three under load, and times how long it takes until every group has
 * committed a write again. The argument is the number of faults. Needs the server's test classes.
 */
public final class FailoverBenchmark {
  private static final int GROUP_COUNT = 19;
  private static final List<String> FAULTS = List.of("kill", "pause", "stop", "erase");

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("failover-benchmark");
    Map<String, List<Long>> millisByFault = new TreeMap<>();
    var random = new Random(1);
    try (var cluster = new ReplicaCluster(directory, 3, GROUP_COUNT)) {
      cluster.broadcastRequest("start-load");
      for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
          cluster.assertReplicasEqual(groupId);
        }
        int nodeId = cluster.awaitReply("get " + random.nextInt(GROUP_COUNT) + " key").nodeId();
        String fault = FAULTS.get(round % FAULTS.size());
        long startNanos = System.nanoTime();
        switch (fault) {
          case "pause" -> cluster.pauseNode(nodeId);
          case "stop" -> assertThat(cluster.stopNode(nodeId)).isZero();
          default -> cluster.killNodes(nodeId);
        }
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
          cluster.awaitReply("put " + groupId + " key " + round);
        }
        long millis = (System.nanoTime() - startNanos) / 1_000_000;
        millisByFault.computeIfAbsent(fault, key -> new ArrayList<>()).add(millis);
        System.out.println(millisByFault);

        if (fault.equals("pause")) {
          cluster.resumeNode(nodeId);
        } else {
          if (fault.equals("erase")) {
            cluster.eraseDisk(nodeId);
          }
          cluster.startNodes(nodeId);
          cluster.runRequest(nodeId, "start-load");
        }
        ReplicaCluster.AWAIT.until(() -> !cluster.getRoles(nodeId).contains("RECOVERING"));
      }
      cluster.broadcastRequest("stop-load");
      assertThat(cluster.readAcknowledgements()).doesNotHaveDuplicates();
      System.out.println(cluster.readAcknowledgements().size() + " acknowledgements, none lost");
    }
    DurableFiles.deleteDirectory(directory);
  }
}
