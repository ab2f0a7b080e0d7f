package io.listguard.server.index.coordinator;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.index.common.Coalescer;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.storage.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lets small concurrent reads of the latest rows share a timestamp, and one request to each
 * partition. Equal lists of queries are run once.
 *
 * <p>Invariant: a read's timestamp is requested after its call, and its queries run in their order.
 */
final class LatestRowReader {
  private static final int UNDELAYED_ROUND_COUNT = 2;
  private static final Duration MAX_DELAY = Duration.ofMillis(5);
  private static final int MAX_QUERIES_PER_REQUEST = 1024;
  private static final int MAX_SEQUENTIAL_READ_COUNT = 64;

  private record Read(
      int partition, List<RowQuery> queries, CompletableFuture<List<List<Row>>> result) {
    ByteString getFirstKey() {
      return queries.isEmpty() ? ByteString.EMPTY : queries.get(0).getStartKey();
    }

    Channel getChannel() {
      return new Channel(
          partition, queries.stream().allMatch(query -> query.getEndKey().isEmpty()));
    }
  }

  /** A leader reads adjacent rows with one scan only if a request has no range. */
  private record Channel(int partition, boolean hasOnlyPointReads) {}

  /** The reads that share one request, and the index of the first query of each list. */
  private record Request(
      int partition,
      List<Read> reads,
      List<RowQuery> queries,
      Map<List<RowQuery>, Integer> offsets) {
    Request(int partition) {
      this(partition, new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    }

    void addRead(Read read) {
      reads.add(read);
      if (offsets.putIfAbsent(read.queries, queries.size()) == null) {
        queries.addAll(read.queries);
      }
    }

    void completeReads(List<List<Row>> results) {
      for (Read read : reads) {
        int offset = offsets.getOrDefault(read.queries, 0);
        read.result.complete(results.subList(offset, offset + read.queries.size()));
      }
    }
  }

  private final Scheduler scheduler;
  private final Index index;
  private final Coalescer<Read> coalescer;

  LatestRowReader(Scheduler scheduler, Index index) {
    this.scheduler = scheduler;
    this.index = index;
    coalescer = new Coalescer<>(scheduler, UNDELAYED_ROUND_COUNT, MAX_DELAY, this::runRound);
  }

  /** The future completes on the scheduler, unless it fails. */
  CompletableFuture<List<List<Row>>> readRows(int partition, List<RowQuery> queries) {
    var read = new Read(partition, queries, new CompletableFuture<>());
    coalescer.add(read);
    return read.result;
  }

  private CompletableFuture<Void> runRound(List<Read> reads) {
    CompletableFuture<Long> timestamp = index.takeTimestamp();
    List<Request> requests = new ArrayList<>();
    Map<Channel, Request> openRequests = new HashMap<>();
    // Ascending ranges share their seeks.
    reads.sort(
        Comparator.comparingInt(Read::partition).thenComparing(Read::getFirstKey, Rows.KEY_ORDER));
    for (Read read : reads) {
      Channel channel = read.getChannel();
      Request request = openRequests.get(channel);
      if (request == null || request.queries.size() >= MAX_QUERIES_PER_REQUEST) {
        request = new Request(read.partition);
        openRequests.put(channel, request);
        requests.add(request);
      }
      request.addRead(read);
    }
    // The replies of a node's partitions arrive together, and then wake only one thread.
    Executor executor =
        reads.size() <= MAX_SEQUENTIAL_READ_COUNT
            ? MoreExecutors.newSequentialExecutor(scheduler)
            : scheduler;
    return Futures.runAll(requests, request -> sendRequest(request, timestamp, executor));
  }

  private CompletableFuture<Void> sendRequest(
      Request request, CompletableFuture<Long> timestamp, Executor executor) {
    return timestamp
        .thenCompose(taken -> index.readRows(request.partition, request.queries, taken))
        .thenAcceptAsync(request::completeReads, executor)
        .exceptionally(
            failure -> {
              Lists.transform(request.reads, Read::result)
                  .forEach(result -> result.completeExceptionally(failure));
              return null;
            });
  }
}
