package io.listguard.server;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the process's file descriptors among its ports. About a third remains for the logs, the
 * tables and the node's own connections, because a node that cannot open a file must exit.
 */
record ConnectionLimits(int clientCount, int peerCount, int httpCount) {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimits.class);

  static ConnectionLimits forProcess(int configuredClientCount) {
    long descriptorLimit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    int share = Ints.saturatedCast(descriptorLimit / 2);
    if (share < configuredClientCount) {
      LOG.warn(
          "The limit of {} open files allows {} client connections, fewer than {}",
          descriptorLimit,
          share,
          NodeSettings.MAX_CONNECTIONS.key());
    }
    return new ConnectionLimits(Math.min(configuredClientCount, share), share / 4, share / 16);
  }
}
