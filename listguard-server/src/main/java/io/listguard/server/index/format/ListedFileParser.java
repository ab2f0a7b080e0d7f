package io.listguard.server.index.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.proto.Slot;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Extracts what a listing shows of a file from its stored {@link Slot}, without building the
 * message. journal/065-cold-loads.md has the gain.
 */
public final class ListedFileParser {
  private static final byte[] NO_ETAG = {};

  private final CodedInputStream input;
  private final boolean includeEtag;
  private boolean file;
  private long length;
  private long modificationTimeMillis;
  private byte[] etag = NO_ETAG;

  private ListedFileParser(ByteString slot, boolean includeEtag) {
    this.input = slot.newCodedInput();
    this.includeEtag = includeEtag;
  }

  /** Returns null unless {@code slot} holds a file. */
  public static @Nullable BlockEntry parseFile(
      ByteString name, ByteString slot, boolean includeEtag) {
    var parser = new ListedFileParser(slot, includeEtag);
    try {
      parser.parseSlot();
    } catch (IOException e) {
      throw new IllegalStateException("Corrupt index row", e);
    }
    return parser.file
        ? new BlockEntry(
            name.toByteArray(), parser.length, parser.modificationTimeMillis, parser.etag)
        : null;
  }

  private void parseSlot() throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == Slot.ENTRY_FIELD_NUMBER) {
        parseEntry();
      } else {
        input.skipField(tag);
      }
    }
  }

  private void parseEntry() throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Entry.MODIFICATION_TIME_MILLIS_FIELD_NUMBER ->
            modificationTimeMillis = input.readInt64();
        case Entry.FILE_FIELD_NUMBER -> parseFileEntry();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private void parseFileEntry() throws IOException {
    file = true;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      if (fieldNumber == FileEntry.LENGTH_FIELD_NUMBER) {
        length = input.readInt64();
      } else if (fieldNumber == FileEntry.ETAG_FIELD_NUMBER && includeEtag) {
        etag = input.readByteArray();
      } else {
        input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }
}
