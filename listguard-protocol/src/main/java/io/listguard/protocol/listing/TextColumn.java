package io.listguard.protocol.listing;

import static io.listguard.protocol.listing.MalformedBlockException.checkFormat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Texts stored as one {@link TextTemplate} per length, a template index each, and their fields. */
final class TextColumn {
  private final byte[] bytes;
  private final int count;
  private final TextTemplate[] templates;
  private final NumberColumn templateIndexes;
  private final int fieldsOffset;

  TextColumn(BlockInput input, int count) {
    bytes = input.bytes;
    this.count = count;
    int templateCount = input.readUnsignedShort();
    checkFormat(templateCount >= 1 && templateCount <= count, "invalid template count");
    templates = new TextTemplate[templateCount];
    for (int i = 0; i < templateCount; i++) {
      int length = input.readUnsignedShort();
      int offset = input.skipBytes(length);
      templates[i] = new TextTemplate(Arrays.copyOfRange(bytes, offset, offset + length));
    }
    templateIndexes = new NumberColumn(input, count);
    fieldsOffset = input.skipBytes(countFields());
  }

  private int countFields() {
    if (templates.length == 1) {
      return count * templates[0].fieldCount;
    }
    int fieldCount = 0;
    for (int i = 0; i < count; i++) {
      long index = templateIndexes.getValue(i);
      checkFormat(index >= 0 && index < templates.length, "invalid template index");
      fieldCount += templates[(int) index].fieldCount;
    }
    return fieldCount;
  }

  private TextTemplate getTemplate(int index) {
    return templates[templates.length == 1 ? 0 : (int) templateIndexes.getValue(index)];
  }

  /** Returns how many texts from {@code start} on, up to {@code maxLength}, share a template. */
  int measureRun(int start, int maxLength) {
    int maxEnd = Math.min(count, start + maxLength);
    TextTemplate template = getTemplate(start);
    int end = templates.length == 1 ? maxEnd : start + 1;
    while (end < maxEnd && getTemplate(end) == template) {
      end++;
    }
    return end - start;
  }

  boolean hasEmptyTemplate() {
    for (TextTemplate template : templates) {
      if (template.pattern.length == 0) {
        return true;
      }
    }
    return false;
  }

  static void encode(List<byte[]> texts, ByteBuffer output) {
    Map<Integer, Integer> indexesByLength = new HashMap<>();
    List<List<byte[]>> groups = new ArrayList<>();
    long[] indexes = new long[texts.size()];
    int groupIndex = 0;
    int groupLength = -1;
    for (int i = 0; i < indexes.length; i++) {
      byte[] text = texts.get(i);
      if (text.length != groupLength) {
        groupLength = text.length;
        groupIndex = indexesByLength.getOrDefault(groupLength, groups.size());
        if (groupIndex == groups.size()) {
          indexesByLength.put(groupLength, groupIndex);
          groups.add(new ArrayList<>());
        }
      }
      groups.get(groupIndex).add(text);
      indexes[i] = groupIndex;
    }
    List<TextTemplate> templates = new ArrayList<>();
    int fieldCount = 0;
    for (List<byte[]> group : groups) {
      TextTemplate template = TextTemplate.deriveFrom(group.toArray(byte[][]::new));
      templates.add(template);
      fieldCount += group.size() * template.fieldCount;
    }
    output.putShort((short) templates.size());
    for (TextTemplate template : templates) {
      output.putShort((short) template.pattern.length).put(template.pattern);
    }
    NumberColumn.encode(indexes, output);
    byte[] fields = new byte[fieldCount];
    int fieldOffset = 0;
    for (int i = 0; i < indexes.length; i++) {
      TextTemplate template = templates.get((int) indexes[i]);
      template.encodeFields(texts.get(i), fields, fieldOffset);
      fieldOffset += template.fieldCount;
    }
    output.put(fields);
  }

  /**
   * Decodes texts into reused buffers, several texts ahead. That makes the inner loops long, and
   * lets their narrow stores finish before the caller's wide loads
   * (journal/066-listing-roofline.md).
   */
  static final class Decoder {
    static final int MAX_RUN_LENGTH = 32;
    private static final TextTemplate EMPTY = new TextTemplate(new byte[0]);

    /** The texts of the last run, each in the first {@code length} bytes of its buffer. */
    byte[][] texts = {};

    int length;
    private TextTemplate template = EMPTY;

    /** This many of {@code texts} hold the pattern of {@code template}. */
    private int patternCount;

    private int fieldOffset;

    /** Decodes texts that share a template. A column's runs must be passed in order, from 0. */
    void decodeRun(TextColumn column, int start, int count) {
      if (start == 0) {
        fieldOffset = column.fieldsOffset;
      }
      TextTemplate next = column.getTemplate(start);
      copyPattern(next, count);
      next.decodeFields(column.bytes, fieldOffset, texts, count);
      fieldOffset += count * next.fieldCount;
    }

    private void copyPattern(TextTemplate next, int count) {
      if (next != template) {
        template = next;
        length = next.pattern.length;
        patternCount = 0;
      }
      if (texts.length == 0) {
        texts = new byte[MAX_RUN_LENGTH][];
        Arrays.fill(texts, EMPTY.pattern);
      }
      for (; patternCount < count; patternCount++) {
        if (texts[patternCount].length < length) {
          texts[patternCount] = next.pattern.clone();
        } else {
          System.arraycopy(next.pattern, 0, texts[patternCount], 0, length);
        }
      }
    }
  }
}
