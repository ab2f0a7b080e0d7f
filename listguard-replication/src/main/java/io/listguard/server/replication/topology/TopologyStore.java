package io.listguard.server.replication.topology;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.Endpoints;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.proto.TopologyFile;
import io.listguard.server.storage.DurableFiles;
import io.listguard.server.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the latest committed topology that it has seen.
 *
 * <p>Invariant: a node has synced a topology at least as new as the sender's before it handles a
 * Raft message. So a replica knows of every move that has an entry in its log.
 */
public final class TopologyStore {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyStore.class);

  private record Version(Topology topology, List<Members> groups, Endpoints endpoints) {
    Version(Topology topology) {
      this(
          topology,
          topology.getGroupsList().stream().map(Members::of).toList(),
          Topologies.createEndpoints(topology));
    }
  }

  private final Path file;
  private final BooleanSupplier hasData;
  private final Consumer<Throwable> failureHandler;
  private volatile Version current;

  /** Reads {@code file}. It follows {@code initial} until the node has data or a later version. */
  public TopologyStore(
      Path file, Topology initial, BooleanSupplier hasData, Consumer<Throwable> failureHandler)
      throws IOException {
    this.hasData = hasData;
    this.failureHandler = failureHandler;
    this.file = file;
    if (!Files.exists(file) || (readTopology(file).getVersion() == 0 && !hasData.getAsBoolean())) {
      DurableFiles.writeFile(file, addChecksum(initial).toByteArray());
    }
    current = new Version(readTopology(file));
  }

  private static Topology readTopology(Path file) throws IOException {
    try {
      TopologyFile stored = TopologyFile.parseFrom(Files.readAllBytes(file));
      if (!stored.equals(addChecksum(stored.getTopology()))) {
        throw new InvalidProtocolBufferException("Wrong checksum");
      }
      checkWireVersion(stored.getTopology());
      return stored.getTopology();
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(file + " is corrupt", e);
    }
  }

  private static void checkWireVersion(Topology topology) {
    if (topology.getWireVersion() > WireVersions.CURRENT.max()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The cluster was upgraded to wire version %d, but this build has %s. Upgrade this node"
              .formatted(topology.getWireVersion(), WireVersions.CURRENT));
    }
  }

  private static TopologyFile addChecksum(Topology topology) {
    int checksum = Hashing.crc32c().hashBytes(topology.toByteArray()).asInt();
    return TopologyFile.newBuilder().setTopology(topology).setChecksum(checksum).build();
  }

  public Topology get() {
    return current.topology;
  }

  public Endpoints getEndpoints() {
    return current.endpoints;
  }

  public Members getMembers(int groupId) {
    return current.groups.get(groupId);
  }

  /**
   * Syncs and publishes {@code offered} if it is newer. Throws if it is of another cluster. A node
   * that waits to be added has no data, and a version 0 of its own, which any later one replaces.
   */
  public synchronized void adopt(Topology offered) {
    boolean isNewer = offered.getVersion() > get().getVersion();
    if (!offered.getFounderIdsList().equals(get().getFounderIdsList())
        && (isNewer ? hasData.getAsBoolean() : offered.getVersion() == get().getVersion())) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The nodes were first started with different peers, %s and %s; a new node needs `node add`, and a new cluster needs the same cluster.peers on every node"
              .formatted(get().getFounderIdsList(), offered.getFounderIdsList()));
    }
    if (isNewer) {
      checkWireVersion(offered);
      try {
        DurableFiles.writeFile(file, addChecksum(offered).toByteArray());
      } catch (IOException e) {
        failureHandler.accept(e);
        throw new StorageException("Cannot write " + file, e);
      }
      current = new Version(offered);
      LOG.info(
          "Adopted topology version {} with the spare nodes {}",
          offered.getVersion(),
          offered.getSpareIdsList());
    }
  }
}
