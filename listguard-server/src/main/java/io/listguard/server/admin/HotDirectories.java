package io.listguard.server.admin;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.HotDirectory;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.Request;
import io.listguard.server.rpc.Rights;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Estimates which directories had the most requests in the last complete time window. */
public final class HotDirectories {
  private static final int WINDOW_SECONDS = 10;
  private static final int REQUESTS_PER_SAMPLE = 50;
  private static final int MAX_TRACKED_COUNT = 10_000;
  private static final int REPORTED_COUNT = 10;

  private final Scheduler scheduler;
  private long windowIndex;

  // The counts are requests per second.
  private Multiset<String> currentRates = HashMultiset.create();
  private Multiset<String> previousRates = HashMultiset.create();

  public HotDirectories(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordRequest(Request request) {
    if ((request.hasList() || request.hasLookup() || request.hasMutation())
        && scheduler.getRandom().nextInt(REQUESTS_PER_SAMPLE) == 0) {
      Rights.getPaths(request)
          .findFirst()
          .filter(path -> path.startsWith("/"))
          .map(path -> request.hasList() ? path : getParent(path))
          .ifPresent(this::addSample);
    }
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  private synchronized void addSample(String directory) {
    advanceWindow();
    if (currentRates.elementSet().size() < MAX_TRACKED_COUNT || currentRates.contains(directory)) {
      currentRates.add(directory, REQUESTS_PER_SAMPLE / WINDOW_SECONDS);
    }
  }

  private void advanceWindow() {
    long index = Math.floorDiv(scheduler.nanoTime(), TimeUnit.SECONDS.toNanos(WINDOW_SECONDS));
    if (index != windowIndex) {
      previousRates = index == windowIndex + 1 ? currentRates : HashMultiset.create();
      currentRates = HashMultiset.create();
      windowIndex = index;
    }
  }

  public synchronized List<HotDirectory> getReport() {
    advanceWindow();
    return selectBusiest(previousRates);
  }

  static List<HotDirectory> mergeReports(List<NodeStatus> nodes) {
    Multiset<String> rates = HashMultiset.create();
    for (NodeStatus node : nodes) {
      node.getHotDirectoriesList()
          .forEach(directory -> rates.add(directory.getPath(), directory.getRequestsPerSecond()));
    }
    return selectBusiest(rates);
  }

  private static List<HotDirectory> selectBusiest(Multiset<String> rates) {
    return Multisets.copyHighestCountFirst(rates).elementSet().stream()
        .limit(REPORTED_COUNT)
        .map(
            path ->
                HotDirectory.newBuilder()
                    .setPath(path)
                    .setRequestsPerSecond(rates.count(path))
                    .build())
        .toList();
  }
}
