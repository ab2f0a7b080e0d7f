package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;
import static io.listguard.simulator.GeneratedObjects.REGION_DAY_COUNTS;

import io.listguard.protocol.NamespacePath;
import io.listguard.simulator.GeneratedObjects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The model of generated tables of three levels: regions, days and buckets. */
final class PartitionedTables {
  /** The tables that other profiles use, and then as many partitioned ones. */
  static final GeneratedObjects OBJECTS =
      new GeneratedObjects(
          2 * JobParents.EXISTING_OBJECTS.objectCount(),
          JobParents.EXISTING_OBJECTS.seed(),
          JobParents.EXISTING_OBJECTS.objectCount() / GeneratedObjects.FILES_PER_TABLE);

  /** A region with more days has 10,000 directories, the most that one query may have. */
  private static final int MAX_SMALL_REGION_DAYS = 10;

  final List<String> tablePaths = new ArrayList<>();
  final List<TableRegion> smallRegions = new ArrayList<>();
  final List<TableRegion> largeRegions = new ArrayList<>();

  /** The generated partitions, in random order. */
  final List<TablePartition> existingPartitions = new ArrayList<>();

  /** {@code firstTable} counts from the first partitioned table. */
  PartitionedTables(int firstTable, int tableCount) {
    for (int index = 0; index < tableCount; index++) {
      addTable(OBJECTS.firstPartitionedTable() + firstTable + index);
    }
    Collections.shuffle(existingPartitions);
  }

  private static NamespacePath getPartitionPath(long table, int dayIndex) {
    return NamespacePath.parse(
            "/" + OBJECTS.getDirectory(table, dayIndex * BUCKETS_PER_DAY).prefix())
        .getParent();
  }

  private void addTable(long table) {
    tablePaths.add(getPartitionPath(table, 0).getParent().getParent().toString());
    int dayIndex = 0;
    for (int dayCount : REGION_DAY_COUNTS) {
      var region = new TableRegion(getPartitionPath(table, dayIndex).getParent().toString());
      (dayCount > MAX_SMALL_REGION_DAYS ? largeRegions : smallRegions).add(region);
      for (int endIndex = dayIndex + dayCount; dayIndex < endIndex; dayIndex++) {
        existingPartitions.add(
            region.addPartition(
                getPartitionPath(table, dayIndex).getName(),
                Optional.of(PartitionFiles.fromStore(OBJECTS, table, dayIndex))));
      }
    }
  }

  /** Returns the directory in which the jobs of the table of {@code partition} write. */
  static String getTemporaryPath(TablePartition partition) {
    return NamespacePath.parse(partition.path()).getParent().getParent()
        + "/"
        + JobParents.TEMPORARY_NAME;
  }
}
