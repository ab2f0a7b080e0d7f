package io.listguard.server.listing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import java.util.List;

/** The parts of a listing's request and reply that do not depend on the source of its entries. */
public final class ListingReplies {
  private static final int MAX_CACHED_DIGEST_COUNT = 65_536;

  private ListingReplies() {}

  public static void checkRequest(ListRequest request) {
    String namePrefix = request.getNamePrefix();
    int digestBytes = request.getCachedDigests().size();
    checkCondition(request.getLimit() >= 0, "limit must not be negative");
    checkCondition(
        namePrefix.length() <= NamespacePath.MAX_KEY_BYTES
            && namePrefix.indexOf('/') < 0
            && namePrefix.indexOf('\0') < 0,
        "name_prefix must be at most "
            + NamespacePath.MAX_KEY_BYTES
            + " characters without NUL or '/'");
    checkCondition(
        request.getStartAfter().length() <= ListingBlock.MAX_TEXT_BYTES,
        "start_after must be at most " + ListingBlock.MAX_TEXT_BYTES + " characters");
    checkCondition(
        digestBytes % ListingBlock.DIGEST_BYTES == 0
            && digestBytes <= MAX_CACHED_DIGEST_COUNT * ListingBlock.DIGEST_BYTES,
        "cached_digests must be the block_digests of an earlier reply");
  }

  static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  public static ListContinuation parseToken(ListRequest request) {
    ListContinuation token;
    try {
      token = ListContinuation.parseFrom(request.getContinuationToken());
    } catch (InvalidProtocolBufferException e) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, "continuation_token is malformed");
    }
    checkCondition(
        token.getLastKey().length() <= ListingBlock.MAX_TEXT_BYTES,
        "continuation_token is malformed");
    return token;
  }

  /** Completes {@code response} with {@code entries}, which are sorted. */
  public static RpcMessage<ListResponse> encodeReply(
      ListRequest request, ListResponse.Builder response, List<BlockEntry> entries) {
    var writer = new BlockWriter(request.getIncludeEtags());
    entries.forEach(writer::addEntry);
    return writer.buildListing().toReply(response, request.getCachedDigests());
  }
}
