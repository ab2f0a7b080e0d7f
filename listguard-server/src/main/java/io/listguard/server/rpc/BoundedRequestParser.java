package io.listguard.server.rpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.BudgetedParser;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Refuses a request that would decode to too many objects, alone or with those in flight. Its
 * length does not bound that well enough: an empty nested message has 2 bytes on the wire and about
 * 40 on the heap.
 */
public final class BoundedRequestParser extends AbstractParser<Request>
    implements BudgetedParser<Request> {
  /** Enough for the largest batch of renames. */
  private static final int MAX_OBJECT_COUNT = 2_000_000;

  private static final int HEAP_BYTES_PER_OBJECT = 200;

  /**
   * The overhead that {@code RpcLimits.maxInFlightBytes} counts for each call bounds shorter
   * requests.
   */
  private static final int MIN_COUNTED_BYTES = 64;

  private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

  private final long maxObjectCount;
  private final long maxInFlightObjectCount;
  private final AtomicLong inFlightObjectCount = new AtomicLong();

  public BoundedRequestParser(long heapBytes) {
    maxObjectCount = Math.min(MAX_OBJECT_COUNT, heapBytes / HEAP_BYTES_PER_OBJECT);
    // Small requests must fit beside the largest one.
    maxInFlightObjectCount = heapBytes / HEAP_BYTES_PER_OBJECT * 5 / 4;
  }

  @Override
  public <T> CompletableFuture<T> parseAndRun(
      byte[] bytes, Function<Request, CompletableFuture<T>> action)
      throws InvalidProtocolBufferException {
    long objectCount = bytes.length < MIN_COUNTED_BYTES ? 0 : countWithinLimit(bytes);
    boolean started = false;
    try {
      if (inFlightObjectCount.addAndGet(objectCount) > maxInFlightObjectCount) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "The requests in flight would have more than "
                + maxInFlightObjectCount
                + " strings and nested messages; retry later");
      }
      CompletableFuture<T> result = action.apply(PARSER.parseFrom(bytes));
      started = true;
      return result.whenComplete((value, failure) -> inFlightObjectCount.addAndGet(-objectCount));
    } finally {
      if (!started) {
        inFlightObjectCount.addAndGet(-objectCount);
      }
    }
  }

  @Override
  public Request parseFrom(byte[] bytes) throws InvalidProtocolBufferException {
    countWithinLimit(bytes);
    return PARSER.parseFrom(bytes);
  }

  @CanIgnoreReturnValue
  private long countWithinLimit(byte[] bytes) throws InvalidProtocolBufferException {
    try {
      long objectCount = countObjects(CodedInputStream.newInstance(bytes), Request.getDescriptor());
      if (objectCount > maxObjectCount) {
        throw new RequestException(
            ErrorCode.LIMIT_EXCEEDED,
            "The request has more than " + maxObjectCount + " strings and nested messages");
      }
      return objectCount;
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  /** No request type is recursive, so the schema bounds the depth. */
  private static long countObjects(CodedInputStream input, Descriptor type) throws IOException {
    long count = 0;
    while (!input.isAtEnd()) {
      int tag = input.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean delimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      count += delimited ? 1 : 0;
      if (delimited && field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += countObjects(input, field.getMessageType());
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
    return count;
  }

  @Override
  public Request parsePartialFrom(CodedInputStream input, ExtensionRegistryLite registry) {
    throw new UnsupportedOperationException("A stream cannot be checked before it is decoded");
  }
}
