package io.listguard.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

final class PlacementTest {
  private static final int GROUP_COUNT = 19;

  @Property
  void replicasAndLeadersAreBalanced(@ForAll @IntRange(min = 3, max = 15) int nodeCount) {
    List<Integer> nodeIds = IntStream.range(0, nodeCount).boxed().toList();
    List<List<Integer>> groups = Placement.assignReplicas(nodeIds, GROUP_COUNT, 3);

    assertThat(groups)
        .allSatisfy(members -> assertThat(members).hasSize(3).doesNotHaveDuplicates());
    for (int nodeId : nodeIds) {
      assertThat(groups)
          .filteredOn(members -> members.contains(nodeId))
          .hasSizeBetween(3 * GROUP_COUNT / nodeCount, 3 * GROUP_COUNT / nodeCount + 1);
      assertThat(groups)
          .filteredOn(members -> members.get(0) == nodeId)
          .hasSizeBetween(GROUP_COUNT / nodeCount, GROUP_COUNT / nodeCount + 1);
    }
  }
}
