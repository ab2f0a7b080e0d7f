package io.listguard.protocol.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class ListingBlockTest {
  @Provide
  Arbitrary<List<ListingEntry>> generateEntries() {
    Arbitrary<String> texts =
        Arbitraries.oneOf(
            Arbitraries.strings().withChars("09af").ofMinLength(1).ofMaxLength(4),
            Arbitraries.strings().withChars("09afAFg`:.é").ofMinLength(1).ofMaxLength(4),
            Arbitraries.strings().excludeChars('/').ofMinLength(1).ofMaxLength(40));
    Arbitrary<Long> numbers =
        Combinators.combine(Arbitraries.longs(), Arbitraries.integers().between(0, 63))
            .as((value, shift) -> value >> shift);
    return Combinators.combine(texts, Arbitraries.of(true, false), numbers, numbers, texts)
        .as(ListingEntry::new)
        .list()
        .ofMinSize(1)
        .ofMaxSize(40);
  }

  @Property(seed = "1")
  void decodesEncodedEntries(
      @ForAll("generateEntries") List<ListingEntry> first,
      @ForAll("generateEntries") List<ListingEntry> second) {
    List<ListingEntry> expected = new ArrayList<>(first);
    for (ListingEntry entry : second) {
      expected.add(
          new ListingEntry(
              entry.name(),
              entry.isDirectory(),
              entry.length(),
              entry.modificationTimeMillis(),
              ""));
    }
    assertThat(decodeBlocks(encodeBlock(first, true), encodeBlock(second, false)))
        .isEqualTo(expected);
  }

  @Example
  void preservesNumbersOfEveryWidth() {
    var random = new Random(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      List<ListingEntry> entries = new ArrayList<>();
      for (int i = 0; i < ListingBlock.MAX_ENTRY_COUNT; i++) {
        entries.add(new ListingEntry("f" + i, false, random.nextLong() >>> shift, 0, ""));
      }
      assertThat(decodeBlocks(encodeBlock(entries, true))).isEqualTo(entries);
    }
  }

  @Property(seed = "2", tries = 200)
  void rejectsEveryOtherLength(@ForAll("generateEntries") List<ListingEntry> entries) {
    byte[] block = encodeBlock(entries, true);
    for (int length : List.of(0, 1, block.length / 2, block.length - 1, block.length + 1)) {
      assertThatThrownBy(() -> ListingBlock.parse(Arrays.copyOf(block, length)))
          .isInstanceOf(MalformedBlockException.class);
    }
  }

  @Property(seed = "3", tries = 300)
  void rejectsOrFullyDecodesCorruptBlocks(
      @ForAll("generateEntries") List<ListingEntry> entries, @ForAll long seed) {
    var random = new Random(seed);
    byte[] original = encodeBlock(entries, random.nextBoolean());
    for (int i = 0; i < 300; i++) {
      byte[] corrupt = original.clone();
      do {
        corrupt[random.nextInt(corrupt.length)] = (byte) (random.nextInt() >> random.nextInt(32));
      } while (random.nextBoolean());
      int entryCount;
      try {
        entryCount = ListingBlock.parse(corrupt).getEntryCount();
      } catch (MalformedBlockException expected) {
        continue;
      }
      assertThat(decodeBlocks(corrupt)).hasSize(entryCount);
    }
  }

  @Example
  void storesOnlyTheVariableDigitsOfNames() {
    var random = new Random(1);
    UUID job = new UUID(random.nextLong(), random.nextLong());
    assertThat(measureNameBytes(i -> "part-%05d-%s-c000.snappy.parquet".formatted(i, job)))
        .isLessThan(2.5);
    assertThat(measureNameBytes(i -> "20270108_" + new UUID(random.nextLong(), random.nextLong())))
        .isLessThan(16.5);
  }

  private static double measureNameBytes(IntFunction<String> names) {
    List<ListingEntry> entries =
        IntStream.range(0, 512)
            .mapToObj(i -> new ListingEntry(names.apply(i), false, 0, 0, ""))
            .toList();
    return encodeBlock(entries, false).length / 512.0;
  }

  private static byte[] encodeBlock(List<ListingEntry> entries, boolean includeEtags) {
    return ListingBlock.encode(
        entries.stream()
            .map(
                entry ->
                    new BlockEntry(
                        entry.toKey().getBytes(UTF_8),
                        entry.length(),
                        entry.modificationTimeMillis(),
                        entry.etag().getBytes(UTF_8)))
            .toList(),
        includeEtags);
  }

  private static List<ListingEntry> decodeBlocks(byte[]... blocks) {
    var cursor = new ListingCursor(Arrays.stream(blocks).map(ListingBlock::parse).toList());
    List<ListingEntry> entries = new ArrayList<>();
    while (cursor.advance()) {
      entries.add(cursor.toEntry());
    }
    assertThat(cursor.advance()).isFalse();
    return entries;
  }
}
