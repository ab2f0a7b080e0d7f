package io.listguard.server.index.partition;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds the unsplit directories that receive half of the split threshold in creates within {@link
 * #WINDOW}. By the time that such a directory had passed the threshold and was locked, its split
 * would have thousands of slots to move (journal/1230-split-of-a-burst.md).
 */
final class CreateBursts {
  private static final Duration WINDOW = Duration.ofMillis(100);

  /** A lower threshold leaves a split little to move. */
  private static final int MIN_CREATE_COUNT = 64;

  private record Window(long startNanos, AtomicInteger createCount) {
    boolean hasEnded(long nowNanos) {
      return nowNanos - startNanos > WINDOW.toNanos();
    }
  }

  private final int burstCreateCount;
  private final Map<Long, Window> windows = new ConcurrentHashMap<>();

  CreateBursts(int splitThreshold) {
    burstCreateCount = Math.max(MIN_CREATE_COUNT, splitThreshold / 2);
  }

  /** Counts one create, and returns whether it is the one that makes its window a burst. */
  boolean recordCreate(long directoryId, long nowNanos) {
    Window window = windows.get(directoryId);
    if (window == null || window.hasEnded(nowNanos)) {
      window = new Window(nowNanos, new AtomicInteger());
      windows.put(directoryId, window);
    }
    return window.createCount().incrementAndGet() == burstCreateCount;
  }

  void removeEndedWindows(long nowNanos) {
    windows.values().removeIf(window -> window.hasEnded(nowNanos));
  }
}
