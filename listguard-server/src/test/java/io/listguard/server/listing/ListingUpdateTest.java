package io.listguard.server.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Slot;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ListingUpdateTest {
  /** Equal bytes are what lets one node validate the blocks that a client got from another. */
  @Property(seed = "1", tries = 30)
  void updatedListingEqualsFreshEncoding(@ForAll long seed, @ForAll boolean includeEtags) {
    var random = new Random(seed);
    Map<String, NamedSlot> slots = new TreeMap<>();
    EncodedListing listing = encodeSlots(slots, includeEtags);
    for (int round = 0; round < 20; round++) {
      Map<String, NamedSlot> changes = generateChanges(random, 1 << random.nextInt(13));
      slots.putAll(changes);
      listing = ListingUpdate.applyChanges(listing, List.copyOf(changes.values()));
      assertThat(toReply(listing)).isEqualTo(toReply(encodeSlots(slots, includeEtags)));
    }
  }

  @Property(seed = "2", tries = 20)
  void invisibleChangesKeepEveryBlock(@ForAll long seed) {
    Map<String, NamedSlot> slots = generateChanges(new Random(seed), 4000);
    EncodedListing listing = encodeSlots(slots, true);
    assertThat(ListingUpdate.applyChanges(listing, List.copyOf(slots.values())).blocks)
        .isEqualTo(listing.blocks);
  }

  @Property(seed = "3", tries = 200)
  void pageIsTheStartOfItsRange(@ForAll long seed) {
    var random = new Random(seed);
    EncodedListing listing = encodeSlots(generateChanges(random, 4000), true);
    var query =
        new PageQuery(
            NamespacePath.ROOT,
            /* recursive= */ false,
            /* includeEtags= */ true,
            /* omitsUnmarked= */ false,
            random.nextBoolean() ? "" : generateName(random).substring(0, 1),
            random.nextBoolean() ? "" : generateName(random),
            1 << random.nextInt(13),
            1L << random.nextInt(16));
    List<ListingEntry> expected =
        ListingFixture.decodeEntries(toReply(listing)).stream()
            .filter(entry -> entry.name().startsWith(query.namePrefix()))
            .filter(entry -> entry.toKey().compareTo(query.startAfter()) > 0)
            .toList();

    Page page = Page.selectFrom(listing, query, 1);

    List<ListingEntry> actual = ListingFixture.decodeEntries(toReply(page.listing()));
    assertThat(actual)
        .isEqualTo(expected.subList(0, actual.size()))
        .hasSizeBetween(Math.min(1, expected.size()), query.maxEntryCount());
    assertThat(page.truncated()).isEqualTo(actual.size() < expected.size());
  }

  private static String generateName(Random random) {
    return random.nextInt(2500) + (random.nextBoolean() ? "" : "-");
  }

  private static Map<String, NamedSlot> generateChanges(Random random, int count) {
    Map<String, NamedSlot> changes = new TreeMap<>();
    double deleteRate = Math.pow(random.nextDouble(), 2);
    for (int i = 0; i < count; i++) {
      var entry = Entry.newBuilder().setModificationTimeMillis(random.nextInt(2));
      if (random.nextInt(5) == 0) {
        entry.setDirectory(DirectoryEntry.getDefaultInstance());
      } else {
        entry.setFile(
            FileEntry.newBuilder().setLength(random.nextInt(2)).setEtag("e" + random.nextInt(2)));
      }
      var slot = Slot.newBuilder().setEntry(entry);
      if (random.nextDouble() < deleteRate) {
        slot.setTombstone(true);
      }
      String name = generateName(random);
      changes.put(name, NamedSlot.newBuilder().setName(name).setSlot(slot).build());
    }
    return changes;
  }

  private static EncodedListing encodeSlots(Map<String, NamedSlot> slots, boolean includeEtags) {
    var writer = new BlockWriter(includeEtags);
    slots.values().stream()
        .filter(named -> named.getSlot().hasEntry())
        .map(Child::of)
        .sorted(Child.KEY_ORDER)
        .forEach(child -> writer.addEntry(child.entry()));
    return writer.buildListing();
  }

  private static RpcMessage<ListResponse> toReply(EncodedListing listing) {
    return listing.toReply(ListResponse.newBuilder(), ByteString.EMPTY);
  }
}
