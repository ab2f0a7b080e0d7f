package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.protocol.wire.GatewayResponse;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Remembers each applied {@code MutationGuard.retry_token} for one to two {@link #PERIOD_NANOS}.
 *
 * <p>A token is logged like a request id whose timestamp is the end of the next period, so its row
 * expires with the history horizon.
 */
public record RetryTokens(Index index) {
  private static final long PERIOD_NANOS = Duration.ofMinutes(15).toNanos();

  /** Returns the ETag that was recorded with {@code token}, if it was applied. */
  public CompletableFuture<Optional<String>> findEtag(long token, long timestamp) {
    List<RowQuery> queries =
        getKeys(token, timestamp).stream()
            .map(key -> RowQuery.newBuilder().setStartKey(key).build())
            .toList();
    return index
        .readRows(getPartition(token), queries, timestamp)
        .thenApply(
            results ->
                results.stream()
                    .flatMap(List::stream)
                    .findAny()
                    .map(
                        row ->
                            Rows.parse(Response.parser(), row.value())
                                .getGateway()
                                .getAppliedEtag()));
  }

  /**
   * Runs {@code delete} unless {@code token} is applied, and applies it unless the result is true,
   * which means that a mutation follows. A {@code token} of 0 is never applied.
   */
  public CompletableFuture<Boolean> runUnlistedDelete(
      long token, Supplier<CompletableFuture<Boolean>> delete) {
    if (token == 0) {
      return delete.get();
    }
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> findEtag(token, timestamp))
        .thenCompose(
            applied ->
                applied.isPresent()
                    ? completedFuture(false)
                    : delete
                        .get()
                        .thenCompose(
                            found ->
                                found
                                    ? completedFuture(true)
                                    : commitToken(token).thenApply(unused -> false)));
  }

  private CompletableFuture<Long> commitToken(long token) {
    Transaction transaction = index.beginTransaction();
    recordToken(transaction, token, "", index.getLatestTimestamp());
    return transaction.commit();
  }

  /** Makes {@code transaction} the only one that commits with {@code token}. */
  void recordToken(Transaction transaction, long token, String etag, long timestamp) {
    List<ByteString> keys = getKeys(token, timestamp);
    keys.forEach(key -> transaction.requireRow(getPartition(token), key, null));
    var result =
        Response.newBuilder().setGateway(GatewayResponse.newBuilder().setAppliedEtag(etag));
    transaction.putRow(getPartition(token), keys.get(1), result.build().toByteString());
  }

  private int getPartition(long token) {
    return Math.floorMod(token, index.getPartitionCount());
  }

  /** Returns the row keys of {@code token} in the previous, the current and the next period. */
  private static List<ByteString> getKeys(long token, long timestamp) {
    return LongStream.rangeClosed(1, 3)
        .map(offset -> (timestamp / PERIOD_NANOS + offset) * PERIOD_NANOS)
        .mapToObj(expiry -> Table.REQUEST.newKey().add(expiry).add(token).build())
        .toList();
  }
}
