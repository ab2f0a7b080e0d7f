package io.listguard.server.index.partition;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.proto.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bounded queue of one partition. Directories take turns, so a hot one delays another by one
 * batch at most, and background work has a reserved share of each batch. Not thread-safe.
 */
final class AdmissionQueue {
  static final int MAX_BACKGROUND_BATCH_WEIGHT = 1024;
  static final int MAX_LANE_WEIGHT = 64 * 1024;
  static final int MAX_FOREGROUND_WEIGHT = 4 * MAX_LANE_WEIGHT;

  private static final class Lane {
    final long directoryId;
    final Deque<PartitionCommand> commands = new ArrayDeque<>();
    int weight;

    Lane(long directoryId) {
      this.directoryId = directoryId;
    }

    void add(PartitionCommand command) {
      commands.add(command);
      weight += PartitionRequests.getWeight(command.update());
    }

    /** Moves commands to {@code batch} until {@code limit} is reached, and returns their weight. */
    int drainTo(List<PartitionCommand> batch, int limit) {
      int drained = 0;
      while (drained < limit && !commands.isEmpty()) {
        PartitionCommand command = commands.remove();
        batch.add(command);
        drained += PartitionRequests.getWeight(command.update());
      }
      weight -= drained;
      return drained;
    }
  }

  private final Lane priority = new Lane(0);
  private final Lane background = new Lane(0);
  private final Map<Long, Lane> directoryLanes = new HashMap<>();
  private final Deque<Lane> rotation = new ArrayDeque<>();
  private int foregroundWeight;

  /** Queues {@code command}, or throws {@code OVERLOADED}. */
  void add(PartitionCommand command, boolean isBackground) {
    if (command.kind() == PartitionCommand.Kind.RELEASE || isSplit(command.update())) {
      priority.add(command);
    } else if (isBackground) {
      checkCapacity(background.weight, MAX_LANE_WEIGHT, "background work");
      background.add(command);
    } else {
      checkCapacity(foregroundWeight, MAX_FOREGROUND_WEIGHT, "all directories");
      Update update = command.update();
      long directoryId = update.getShardsCount() == 0 ? 0 : update.getShards(0).getDirectoryId();
      Lane lane = directoryLanes.computeIfAbsent(directoryId, Lane::new);
      checkCapacity(lane.weight, MAX_LANE_WEIGHT, "this directory");
      if (lane.commands.isEmpty()) {
        rotation.add(lane);
      }
      lane.add(command);
      foregroundWeight += PartitionRequests.getWeight(update);
    }
  }

  /** Behind its directory's writes, each chunk of a split would time out or be refused. */
  private static boolean isSplit(Update update) {
    return update.getShardsCount() > 0 && update.getShards(0).getSplitInto() > 0;
  }

  private static void checkCapacity(int weight, int limit, String scope) {
    if (weight >= limit) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "A partition has " + limit + " queued row writes for " + scope + "; retry later");
    }
  }

  /** Returns whether background work waits for more than its share of the next batch. */
  boolean hasBackgroundBacklog() {
    return background.weight > MAX_BACKGROUND_BATCH_WEIGHT
        || priority.weight > MAX_BACKGROUND_BATCH_WEIGHT;
  }

  boolean isEmpty() {
    return priority.commands.isEmpty() && background.commands.isEmpty() && rotation.isEmpty();
  }

  List<PartitionCommand> takeBatch() {
    List<PartitionCommand> batch = new ArrayList<>();
    priority.drainTo(batch, PartitionRequests.MAX_BATCH_WEIGHT);
    int weight = 0;
    while (weight < PartitionRequests.MAX_BATCH_WEIGHT && !rotation.isEmpty()) {
      Lane lane = rotation.remove();
      weight += lane.drainTo(batch, 1);
      if (lane.commands.isEmpty()) {
        directoryLanes.remove(lane.directoryId);
      } else {
        rotation.add(lane);
      }
    }
    foregroundWeight -= weight;
    background.drainTo(batch, MAX_BACKGROUND_BATCH_WEIGHT);
    return batch;
  }
}
