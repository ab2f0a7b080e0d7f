package io.listguard.verification.faults;

import com.google.errorprone.annotations.Immutable;
import io.listguard.common.ValueType;
import java.io.IOException;

/** The faults of a run. docs/using/guarantees.md describes them. */
enum Fault {
  KILL(Layer.INDEX, ProcessFaults::killNode),
  KILL_AFTER_RENAME(Layer.INDEX, ProcessFaults::killAfterRename),
  KILL_PAIR(Layer.INDEX, ProcessFaults::killPair),
  KILL_MAJORITY(Layer.INDEX, ProcessFaults::killMajority),
  KILL_ALL(Layer.INDEX, ProcessFaults::killAllNodes),
  STOP(Layer.INDEX, ProcessFaults::stopNode),
  PAUSE(Layer.INDEX, ProcessFaults::pauseNode),
  LONG_PAUSE(Layer.INDEX, ProcessFaults::pauseNodePastLeases),
  STUTTER(Layer.INDEX, ProcessFaults::stutterNode),
  REBOOT(Layer.INDEX, DiskFaults::rebootNode),
  REBOOT_ALL(Layer.INDEX, DiskFaults::rebootAllNodes),
  EMPTY_DISK(Layer.INDEX, DiskFaults::eraseDisk),
  OLD_DISK(Layer.INDEX, DiskFaults::restoreOldDisk),
  RECOVERY_CRASH(Layer.INDEX, DiskFaults::crashDuringRecovery),
  STALE_MAJORITY(Layer.INDEX, DiskFaults::formStaleMajority),
  TORN_LOG(Layer.INDEX, DiskFaults::tearLogTail),
  CORRUPT_FILE(Layer.INDEX, DiskFaults::corruptFile),
  CORRUPT_SNAPSHOT(Layer.INDEX, DiskFaults::corruptSnapshot),
  SLOW_DISK(Layer.INDEX, HostFaults::delaySyncs),
  FULL_DISK(Layer.INDEX, HostFaults::fillDisk),
  PARTITION(Layer.NETWORK, NetworkFaults::isolateNode),
  ONE_WAY_PARTITION(Layer.NETWORK, NetworkFaults::blockOneDirection),
  PARTIAL_PARTITION(Layer.NETWORK, NetworkFaults::cutOneLink),
  SPLIT_PARTITION(Layer.NETWORK, NetworkFaults::splitCluster),
  TOTAL_PARTITION(Layer.NETWORK, NetworkFaults::isolateAllNodes),
  SLOW_LINKS(Layer.NETWORK, NetworkFaults::delayLinks),
  PACKET_LOSS(Layer.NETWORK, NetworkFaults::dropPackets),
  STORE_PARTITION(Layer.NETWORK, NetworkFaults::delayStoreRequests),
  CLOCK_JUMP(Layer.ENVIRONMENT, HostFaults::jumpClock),
  STORE_OUTAGE(Layer.ENVIRONMENT, StoreFaults::failAllRequests),
  STORE_ERRORS(Layer.ENVIRONMENT, StoreFaults::failSomeRequests),
  STORE_LATENCY(Layer.ENVIRONMENT, StoreFaults::delayReplies),
  CLIENT_KILL(Layer.ENVIRONMENT, UnfinishedWriter::killDuringWrite),
  GATEWAY_KILL(Layer.ENVIRONMENT, ProcessFaults::killGateways);

  /** Faults of different layers may overlap. */
  enum Layer {
    INDEX,
    NETWORK,
    ENVIRONMENT
  }

  /** Injects a fault, holds it and removes it, except that killed processes may stay down. */
  @Immutable
  interface Injector {
    void injectFault(FaultContext context) throws IOException;
  }

  final Layer layer;
  final Injector injector;

  Fault(Layer layer, Injector injector) {
    this.layer = layer;
    this.injector = injector;
  }

  boolean needsPreloadedLibrary() {
    return this == SLOW_DISK || this == FULL_DISK || this == CLOCK_JUMP;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return ValueType.formatConstant(this);
  }
}
