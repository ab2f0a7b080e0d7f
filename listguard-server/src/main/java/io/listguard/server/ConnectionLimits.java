package io.listguard.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the process's file descriptors among its ports. Clients get only what storage, the peers
 * and the node's own connections leave, because a node that cannot open a file must exit.
 */
record ConnectionLimits(int clientCount, int peerCount, int httpCount) {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimits.class);
  private static final int MIN_DESCRIPTOR_LIMIT = 4096;

  /** 2,048 connections to the store, and the files and event loops of an empty node. */
  private static final int FIXED_DESCRIPTOR_COUNT = 2560;

  static ConnectionLimits forProcess(int configuredClientCount) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    int descriptorLimit = Ints.saturatedCast(system.getMaxFileDescriptorCount());
    checkArgument(
        descriptorLimit >= MIN_DESCRIPTOR_LIMIT,
        "An index node needs a limit of at least %s open files (ulimit -n), not %s",
        MIN_DESCRIPTOR_LIMIT,
        descriptorLimit);
    // A quarter is for the tables and the other two ports.
    int clientCount = descriptorLimit - FIXED_DESCRIPTOR_COUNT - descriptorLimit / 4;
    if (clientCount < configuredClientCount) {
      LOG.warn(
          "The limit of {} open files allows {} client connections, fewer than {}",
          descriptorLimit,
          clientCount,
          NodeSettings.MAX_CONNECTIONS.key());
    }
    return new ConnectionLimits(
        Math.min(configuredClientCount, clientCount), descriptorLimit / 16, descriptorLimit / 64);
  }
}
