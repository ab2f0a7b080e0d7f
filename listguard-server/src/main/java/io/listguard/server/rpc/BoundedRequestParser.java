package io.listguard.server.rpc;

import com.google.common.collect.Comparators;
import com.google.protobuf.AbstractParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.BudgetedParser;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import io.listguard.server.admission.RequestTimeouts;
import io.listguard.server.index.common.MemoryBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Charges each request to the node's {@link MemoryBudget} before it is decoded, for itself and its
 * plan. Its length does not bound that well enough: an empty nested message has 2 bytes on the wire
 * and about 40 on the heap. A large request waits in encoded form, and is decoded on the scheduler.
 */
public final class BoundedRequestParser extends AbstractParser<Request>
    implements BudgetedParser<Request> {
  /** Enough for the largest batch of renames. */
  private static final int MAX_OBJECT_COUNT = 2_000_000;

  // Fitted to batches of renames (journal/981-memory-budget.md).
  private static final int HEAP_BYTES_PER_OBJECT = 250;
  private static final int HEAP_BYTES_PER_PATH_NAME = 50;
  private static final int HEAP_BYTES_PER_WIRE_BYTE = 5;

  /**
   * The overhead that {@code RpcLimits.maxInFlightBytes} counts for each call bounds shorter
   * requests.
   */
  private static final int MIN_COUNTED_BYTES = 64;

  /** Well below the time for which a request id is accepted. */
  private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(30);

  private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

  private static final MessageShape REQUEST_SHAPE = new MessageShape(Request.getDescriptor());

  /**
   * The message fields of a type by number. No request type is recursive, so the tree is finite.
   */
  private static final class MessageShape {
    private final @Nullable MessageShape[] nestedByNumber;

    MessageShape(Descriptor type) {
      List<FieldDescriptor> fields =
          type.getFields().stream()
              .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
              .toList();
      nestedByNumber =
          new MessageShape
              [fields.stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0) + 1];
      fields.forEach(
          field -> nestedByNumber[field.getNumber()] = new MessageShape(field.getMessageType()));
    }

    @Nullable MessageShape findNested(int fieldNumber) {
      return fieldNumber < nestedByNumber.length ? nestedByNumber[fieldNumber] : null;
    }
  }

  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final ToLongFunction<Request> surchargeEstimator;

  /** {@code surchargeEstimator} returns the heap bytes that only the decoded request shows. */
  public BoundedRequestParser(
      Scheduler scheduler, MemoryBudget budget, ToLongFunction<Request> surchargeEstimator) {
    this.surchargeEstimator = surchargeEstimator;
    this.scheduler = scheduler;
    this.budget = budget;
  }

  @Override
  public <T> CompletableFuture<T> parseAndRun(
      byte[] bytes, Function<Request, CompletableFuture<T>> action)
      throws InvalidProtocolBufferException {
    if (bytes.length < MIN_COUNTED_BYTES) {
      return action.apply(PARSER.parseFrom(bytes));
    }
    return admitAndRun(bytes, estimateHeapBytes(bytes), surchargeEstimator, action);
  }

  /** A request with a surcharge is admitted again, and waits for that in encoded form too. */
  private <T> CompletableFuture<T> admitAndRun(
      byte[] bytes,
      long heapBytes,
      ToLongFunction<Request> estimator,
      Function<Request, CompletableFuture<T>> action)
      throws InvalidProtocolBufferException {
    BiFunction<MemoryBudget.Account, Request, CompletableFuture<T>> runner =
        (account, request) -> {
          long surchargeBytes = estimator.applyAsLong(request);
          if (surchargeBytes == 0) {
            return action.apply(request);
          }
          account.close();
          try {
            return admitAndRun(bytes, heapBytes + surchargeBytes, unused -> 0, action);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The request has been decoded before", e);
          }
        };
    MemoryBudget.Account small = budget.admitIfSmall(heapBytes);
    if (small != null) {
      return runWithAccount(small, () -> runner.apply(small, decodeRequest(bytes)));
    }
    long startNanos = scheduler.nanoTime();
    // Most of the time is left for the work after the admission.
    Request header = readHeader(bytes);
    Duration timeout =
        Comparators.min(AdmissionControl.getWaitTimeout(header).dividedBy(4), MAX_MEMORY_WAIT);
    return budget
        .awaitAdmission(heapBytes, header.getJobId(), timeout)
        .thenCompose(
            account ->
                runWithAccount(
                    account,
                    () ->
                        runner.apply(
                            account,
                            RequestTimeouts.deductWait(
                                decodeRequest(bytes), scheduler.nanoTime() - startNanos))));
  }

  private static <T> CompletableFuture<T> runWithAccount(
      MemoryBudget.Account account, Supplier<CompletableFuture<T>> action) {
    return Futures.call(action).whenComplete((value, failure) -> account.close());
  }

  private static Request decodeRequest(byte[] bytes) {
    try {
      return PARSER.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "Malformed request: " + e.getMessage());
    }
  }

  /** Returns the queue timeout and the job id. */
  private static Request readHeader(byte[] bytes) throws InvalidProtocolBufferException {
    Request.Builder header = Request.newBuilder();
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes);
      while (!input.isAtEnd()) {
        int tag = input.readTag();
        if (WireFormat.getTagFieldNumber(tag) == Request.QUEUE_TIMEOUT_MILLIS_FIELD_NUMBER
            && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
          header.setQueueTimeoutMillis(Math.max(0, input.readInt32()));
        } else if (WireFormat.getTagFieldNumber(tag) == Request.JOB_ID_FIELD_NUMBER
            && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_FIXED64) {
          header.setJobId(input.readFixed64());
        } else {
          input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    return header.build();
  }

  @Override
  public Request parseFrom(byte[] bytes) throws InvalidProtocolBufferException {
    budget.checkRequestSize(estimateHeapBytes(bytes));
    return PARSER.parseFrom(bytes);
  }

  private static long estimateHeapBytes(byte[] bytes) throws InvalidProtocolBufferException {
    long objectCount;
    try {
      objectCount = countObjects(CodedInputStream.newInstance(bytes), REQUEST_SHAPE);
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    if (objectCount > MAX_OBJECT_COUNT) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "The request has more than " + MAX_OBJECT_COUNT + " strings and nested messages");
    }
    long slashCount = 0;
    for (byte value : bytes) {
      slashCount += value == '/' ? 1 : 0;
    }
    return objectCount * HEAP_BYTES_PER_OBJECT
        + slashCount * HEAP_BYTES_PER_PATH_NAME
        + (long) bytes.length * HEAP_BYTES_PER_WIRE_BYTE;
  }

  private static long countObjects(CodedInputStream input, MessageShape shape) throws IOException {
    long count = 0;
    while (!input.isAtEnd()) {
      int tag = input.readTag();
      MessageShape nested = shape.findNested(WireFormat.getTagFieldNumber(tag));
      boolean delimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      count += delimited ? 1 : 0;
      if (delimited && nested != null) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += countObjects(input, nested);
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
