package io.listguard.server.index.slots;

import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Looks up slots in a node's replicas, which it may lose and get again. */
public final class ReplicaSlots {
  /** Answers a query as a partition's leader does, once {@code store} has all relevant writes. */
  public interface QueryRunner {
    ShardResult runQuery(SlotStore store, LongSupplier horizon, ShardQuery query, long timestamp);
  }

  private final SlotStoreConfig config;
  private final QueryRunner queryRunner;
  private final Map<Integer, SlotStore> stores = new ConcurrentHashMap<>();

  public ReplicaSlots(SlotStoreConfig config, QueryRunner queryRunner) {
    this.queryRunner = queryRunner;
    this.config = config;
  }

  /**
   * Returns the slots of {@code names} in their order, each as of {@code header} or later.
   *
   * @param header was read from {@code rows}
   */
  public List<Slot> readSlots(
      int partition, RowReader rows, long directoryId, ShardHeader header, List<String> names) {
    return getStore(partition, rows).readSlots(directoryId, header, names);
  }

  /** {@code rows} must have every write to the shard up to {@code timestamp}. */
  public ShardResult runQuery(int partition, RowReader rows, ShardQuery query, long timestamp) {
    return queryRunner.runQuery(
        getStore(partition, rows), () -> ShardRows.readHorizon(rows), query, timestamp);
  }

  private SlotStore getStore(int partition, RowReader rows) {
    SlotStore store = stores.get(partition);
    if (store == null || !store.getRows().equals(rows)) {
      store = new SlotStore(rows, config);
      stores.put(partition, store);
    }
    return store;
  }
}
