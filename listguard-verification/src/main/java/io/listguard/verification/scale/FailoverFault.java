package io.listguard.verification.scale;

import io.listguard.common.ValueType;
import io.listguard.launcher.ClusterProcess;
import io.listguard.verification.faults.HostFaults;
import io.listguard.verification.faults.LinkFault;
import io.listguard.verification.faults.Stutter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** The faults of {@code bench failover}. */
enum FailoverFault {
  KILL,
  STOP,
  PAUSE,
  CUT,
  SLOW_LINKS,
  PACKET_LOSS,
  SLOW_SYNCS,
  STUTTER;

  private static final Duration SYNC_DELAY = Duration.ofMillis(800);

  boolean needsPeerProxy() {
    return this == CUT || this == SLOW_LINKS || this == PACKET_LOSS;
  }

  /** Closing the result ends the fault. */
  Closeable injectFault(ScenarioContext context, int nodeId) {
    ClusterProcess node = context.getIndexNode(nodeId);
    try {
      return switch (this) {
        case KILL -> {
          node.kill();
          yield node::start;
        }
        case STOP -> {
          node.stop();
          yield node::start;
        }
        case PAUSE -> {
          node.pause();
          yield node::resume;
        }
        case CUT -> context.getPeerProxy().injectFault(nodeId, LinkFault.CUT);
        case SLOW_LINKS -> context.getPeerProxy().injectFault(nodeId, LinkFault.SLOW);
        case PACKET_LOSS -> context.getPeerProxy().injectFault(nodeId, LinkFault.LOSSY);
        case SLOW_SYNCS -> HostFaults.startSyncDelay(node, SYNC_DELAY);
        case STUTTER -> new Stutter(node);
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return ValueType.formatConstant(this);
  }
}
