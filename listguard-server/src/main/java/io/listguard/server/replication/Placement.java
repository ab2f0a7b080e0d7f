package io.listguard.server.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Assigns replicas and leaders to nodes evenly. Changing the assignment changes the format. */
final class Placement {
  private Placement() {}

  /** Returns each group's node ids in order of preference as its leader. */
  static List<List<Integer>> assignReplicas(
      List<Integer> nodeIds, int groupCount, int replicationFactor) {
    List<List<Integer>> groups = new ArrayList<>();
    Multiset<Integer> leaderIds = HashMultiset.create();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<Integer> memberIds = new ArrayList<>();
      for (int replica = 0; replica < replicationFactor; replica++) {
        memberIds.add(nodeIds.get((groupId * replicationFactor + replica) % nodeIds.size()));
      }
      Integer leaderId = Collections.min(memberIds, Comparator.comparingInt(leaderIds::count));
      memberIds.remove(leaderId);
      // Spreads the groups of a failed leader over its successors.
      Collections.rotate(memberIds, leaderIds.count(leaderId));
      memberIds.add(0, leaderId);
      leaderIds.add(leaderId);
      groups.add(List.copyOf(memberIds));
    }
    return groups;
  }
}
