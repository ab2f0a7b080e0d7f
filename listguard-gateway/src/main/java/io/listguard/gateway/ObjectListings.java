package io.listguard.gateway;

import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.s3api.S3Exception;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers ListObjects from snapshot listings. */
final class ObjectListings {
  private static final ListPage EMPTY = new ListPage(List.of(), List.of(), null);

  private ObjectListings() {}

  static CompletableFuture<ListPage> listPage(ListGuardClient client, ListRequest request) {
    boolean recursive = request.delimiter().isEmpty();
    if (!recursive && !request.delimiter().equals("/")) {
      throw new S3Exception(S3Exception.Code.NOT_IMPLEMENTED, "The only supported delimiter is /");
    }
    String directoryKey = request.prefix().substring(0, request.prefix().lastIndexOf('/') + 1);
    boolean startsInside = request.startAfter().startsWith(directoryKey);
    boolean startsBeyond =
        !startsInside
            && Arrays.compareUnsigned(
                    request.startAfter().getBytes(StandardCharsets.UTF_8),
                    directoryKey.getBytes(StandardCharsets.UTF_8))
                > 0;
    if (startsBeyond || !GatewayBucket.isPath(directoryKey)) {
      return CompletableFuture.completedFuture(EMPTY);
    }
    var options =
        new ListOptions(
            recursive,
            /* includeEtags= */ true,
            request.prefix().substring(directoryKey.length()),
            startsInside ? request.startAfter().substring(directoryKey.length()) : "",
            request.maxKeys(),
            request.continuationToken());
    return fillPage(client, directoryKey, options, new ArrayList<>(), new ArrayList<>());
  }

  /** Reads on while a recursive page holds only directories, which are not objects. */
  private static CompletableFuture<ListPage> fillPage(
      ListGuardClient client,
      String directoryKey,
      ListOptions options,
      List<ObjectSummary> objects,
      List<String> commonPrefixes) {
    return GatewayErrors.ignore(
            client.listPageAsync("/" + directoryKey, options),
            ErrorCode.NOT_FOUND,
            ErrorCode.NOT_A_DIRECTORY)
        .thenCompose(
            found -> {
              if (found.isEmpty() || found.get().isFile()) {
                return CompletableFuture.completedFuture(EMPTY);
              }
              for (ListingEntry entry : found.get()) {
                if (!entry.isDirectory()) {
                  objects.add(
                      new ObjectSummary(
                          directoryKey + entry.name(),
                          entry.length(),
                          entry.etag(),
                          Instant.ofEpochSecond(entry.modificationTimeMillis() / 1000)));
                } else if (!options.recursive()) {
                  commonPrefixes.add(directoryKey + entry.toKey());
                }
              }
              String token = found.get().getContinuationToken();
              return token != null && objects.isEmpty() && commonPrefixes.isEmpty()
                  ? fillPage(
                      client,
                      directoryKey,
                      options.withContinuationToken(token),
                      objects,
                      commonPrefixes)
                  : CompletableFuture.completedFuture(new ListPage(objects, commonPrefixes, token));
            });
  }
}
