package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.launcher.ClusterProcess;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Pauses a process again and again, each time for less than the election timeout, until closed. */
public final class Stutter implements Closeable {
  private static final Duration PAUSE_DURATION = Duration.ofMillis(250);
  private static final Duration RUN_DURATION = Duration.ofMillis(250);

  private final CompletableFuture<Void> cycles;
  private volatile boolean closed;

  public Stutter(ClusterProcess process) {
    cycles =
        CompletableFuture.runAsync(
            () -> runCycles(process), task -> new Thread(task, "stutter").start());
  }

  private void runCycles(ClusterProcess process) {
    try {
      while (!closed) {
        process.pause();
        sleepUninterruptibly(PAUSE_DURATION);
        process.resume();
        sleepUninterruptibly(RUN_DURATION);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    closed = true;
    cycles.join();
  }
}
