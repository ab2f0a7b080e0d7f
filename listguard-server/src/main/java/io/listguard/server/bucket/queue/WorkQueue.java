package io.listguard.server.bucket.queue;

import io.listguard.common.ValueType;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.bucket.proto.Lease;
import io.listguard.server.bucket.proto.ReleasedObject;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.PruneTasks;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.format.Table;
import java.util.List;
import java.util.stream.Stream;

/** The tables whose rows are pending work, in the order in which work usually passes them. */
public enum WorkQueue {
  PREFIX_LOCKS(Table.PREFIX_LOCK),
  IMPORTS(Table.IMPORT),
  MOVED_DIRECTORIES(Table.MOVED_DIRECTORY),
  DELETED_DIRECTORIES(Table.DELETED_DIRECTORY),
  SLOT_TASKS(Table.SLOT_TASK),
  CLAIMS(Table.CLAIM),
  RELEASED_OBJECTS(Table.RELEASED_OBJECT),
  UPLOAD_LEASES(Table.UPLOAD_LEASE);

  /**
   * What rows of all queues have in common.
   *
   * @param dueTimestamp 0 for work that waits for the store's clock
   * @param itemCount the number of tasks, claims or objects in the row
   * @param problems one for each item that needs an operator
   * @param unvisitedCount the number of names that a walk has yet to visit
   */
  record State(long dueTimestamp, int itemCount, List<String> problems, long unvisitedCount) {
    State(long dueTimestamp, int itemCount, List<String> problems) {
      this(dueTimestamp, itemCount, problems, 0);
    }

    State(long dueTimestamp) {
      this(dueTimestamp, 1, List.of());
    }
  }

  private final Table table;

  WorkQueue(Table table) {
    this.table = table;
  }

  public Table getTable() {
    return table;
  }

  String getMetricTag() {
    return switch (this) {
      case PREFIX_LOCKS -> "holds";
      case SLOT_TASKS -> "names";
      default -> ValueType.formatConstant(this);
    };
  }

  State parseState(StoredRow row) {
    return switch (this) {
      case PREFIX_LOCKS, IMPORTS -> new State(0);
      case MOVED_DIRECTORIES, DELETED_DIRECTORIES -> {
        DirectoryTask task = row.parse(DirectoryTask.parser());
        yield new State(task.getDueTimestamp(), 1, List.of(), task.getUnvisitedCount());
      }
      case SLOT_TASKS -> {
        SlotTask task = row.parse(SlotTask.parser());
        yield new State(
            task.getDueTimestamp(),
            Math.max(1, PruneTasks.countNames(task)),
            removeEmpty(Stream.of(task.getProblem())));
      }
      case CLAIMS -> {
        Claim first = row.parse(Claim.parser());
        Stream<Claim> claims =
            Stream.concat(Stream.of(first), first.getSiblingsMap().values().stream());
        yield new State(
            first.getDueTimestamp(),
            1 + first.getSiblingsCount() + first.getCompressedSiblingCount(),
            removeEmpty(claims.map(Claim::getProblem)));
      }
      case RELEASED_OBJECTS -> {
        ReleasedObject first = row.parse(ReleasedObject.parser());
        yield new State(
            first.getDueTimestamp(),
            1 + first.getSiblingEtagsCount() + first.getCompressedSiblingCount(),
            List.of());
      }
      case UPLOAD_LEASES -> new State(row.parse(Lease.parser()).getExpiryTimestamp());
    };
  }

  private static List<String> removeEmpty(Stream<String> problems) {
    return problems.filter(problem -> !problem.isEmpty()).toList();
  }

  /** Returns whether keys start with the owner partition, while the rows are in any partition. */
  boolean spansPartitions() {
    return this == SLOT_TASKS || this == RELEASED_OBJECTS;
  }
}
