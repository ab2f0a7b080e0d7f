package io.listguard.verification.scale;

import io.listguard.common.ValueType;
import io.listguard.launcher.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A way to fail a process under load. */
enum NodeFault {
  KILL,
  PAUSE;

  CompletableFuture<Void> injectAfter(Duration delay, ClusterProcess node) {
    return CompletableFuture.runAsync(
        () -> injectFault(node),
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  private void injectFault(ClusterProcess node) {
    try {
      switch (this) {
        case KILL -> node.kill();
        case PAUSE -> node.pause();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return ValueType.formatConstant(this);
  }
}
