package io.listguard.server.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.proto.Slot;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ListedFileParserTest {
  private static final ByteString NAME = ByteString.copyFromUtf8("name");

  @Property(seed = "1", tries = 200)
  void agreesWithGeneratedParser(
      @ForAll long length, @ForAll long time, @ForAll String text, @ForAll boolean includeEtag) {
    var file =
        FileEntry.newBuilder()
            .setLength(length)
            .setEtag(text)
            .setObjectKey("key" + text)
            .setObjectEtag("other" + text)
            .putUserMetadata(text, text);
    var entry = Entry.newBuilder().setModificationTimeMillis(time).setFile(file);
    ByteString row = Slot.newBuilder().setVersion(~time).setEntry(entry).build().toByteString();
    byte[] etag = includeEtag ? file.getEtagBytes().toByteArray() : new byte[0];
    assertThat(ListedFileParser.parseFile(NAME, row, includeEtag))
        .usingRecursiveComparison()
        .isEqualTo(new BlockEntry(NAME.toByteArray(), length, time, etag));
  }

  @Example
  void returnsNullForDirectory() {
    var entry = Entry.newBuilder().setDirectory(DirectoryEntry.newBuilder().setDirectoryId(7));
    ByteString row = Slot.newBuilder().setEntry(entry).build().toByteString();
    assertThat(ListedFileParser.parseFile(NAME, row, /* includeEtag= */ true)).isNull();
  }
}
