package io.listguard.server.replication.jraft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.listguard.server.replication.log.SharedLog;
import java.util.function.Supplier;

/** Makes one SOFAJRaft node keep its term, vote and entries in the {@link SharedLog}. */
public final class StorageFactoryAdapter extends DefaultJRaftServiceFactory {
  private final SharedLog log;
  private final int groupId;
  private final Supplier<LogId> lastSnapshotId;

  public StorageFactoryAdapter(SharedLog log, int groupId, Supplier<LogId> lastSnapshotId) {
    this.log = log;
    this.groupId = groupId;
    this.lastSnapshotId = lastSnapshotId;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new LogStorageAdapter(log, groupId, lastSnapshotId);
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new MetaStorageAdapter(log, groupId);
  }
}
