package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.server.IndexNode;
import io.listguard.server.NodeSettings;
import org.junit.jupiter.api.Test;

class ClusterPlanTest {
  @Test
  void anAddedNodeHasTheReplicaCountOfASmallCluster() {
    Settings founder =
        Settings.DEFAULTS
            .with(NodeSettings.NODE_ID, "0")
            .with(NodeSettings.INCARNATION, "1")
            .with(NodeSettings.DATA_DIRECTORY, "data")
            .with(NodeSettings.PEERS, "0=127.0.0.1:7401");

    Settings added = ClusterPlan.deriveNodeSettings(founder, 1, "127.0.0.1", 7410);

    assertThat(IndexNode.createReplicationConfig(added).replicationFactor()).isOne();
  }
}
