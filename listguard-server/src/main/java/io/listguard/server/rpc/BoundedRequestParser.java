package io.listguard.server.rpc;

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
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import java.io.IOException;

/**
 * Refuses a request that would decode to too many objects. Its length does not bound that well
 * enough: an empty nested message has 2 bytes on the wire and about 40 on the heap.
 */
public final class BoundedRequestParser extends AbstractParser<Request> {
  /** Enough for the largest batch of renames. */
  private static final int MAX_OBJECT_COUNT = 2_000_000;

  private static final int HEAP_BYTES_PER_OBJECT = 200;
  private static final int MIN_FIELD_BYTES = 2;
  private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

  private final long maxObjectCount;

  public BoundedRequestParser(long heapBytes) {
    maxObjectCount = Math.min(MAX_OBJECT_COUNT, heapBytes / HEAP_BYTES_PER_OBJECT);
  }

  @Override
  public Request parseFrom(byte[] bytes) throws InvalidProtocolBufferException {
    try {
      if (bytes.length / MIN_FIELD_BYTES > maxObjectCount
          && countObjects(CodedInputStream.newInstance(bytes), Request.getDescriptor())
              > maxObjectCount) {
        throw new RequestException(
            ErrorCode.LIMIT_EXCEEDED,
            "The request has more than " + maxObjectCount + " strings and nested messages");
      }
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
    return PARSER.parseFrom(bytes);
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
