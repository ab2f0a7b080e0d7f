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
  private final TextTemplate[] templates;
  private final NumberColumn templateIndexes;
  private final int fieldsOffset;

  TextColumn(BlockInput input, int count) {
    bytes = input.bytes;
    int templateCount = input.readUnsignedShort();
    checkFormat(templateCount >= 1 && templateCount <= count, "invalid template count");
    templates = new TextTemplate[templateCount];
    for (int i = 0; i < templateCount; i++) {
      int length = input.readUnsignedShort();
      int offset = input.skipBytes(length);
      templates[i] = new TextTemplate(Arrays.copyOfRange(bytes, offset, offset + length));
    }
    templateIndexes = new NumberColumn(input, count);
    fieldsOffset = input.skipBytes(countFields(count));
  }

  private int countFields(int count) {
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
    for (int i = 0; i < indexes.length; i++) {
      byte[] text = texts.get(i);
      int index = indexesByLength.getOrDefault(text.length, groups.size());
      if (index == groups.size()) {
        indexesByLength.put(text.length, index);
        groups.add(new ArrayList<>());
      }
      groups.get(index).add(text);
      indexes[i] = index;
    }
    List<TextTemplate> templates = groups.stream().map(TextTemplate::deriveFrom).toList();
    output.putShort((short) templates.size());
    for (TextTemplate template : templates) {
      output.putShort((short) template.pattern.length).put(template.pattern);
    }
    NumberColumn.encode(indexes, output);
    for (int i = 0; i < indexes.length; i++) {
      templates.get((int) indexes[i]).encodeFields(texts.get(i), output);
    }
  }

  /** Decodes texts into one reused buffer. */
  static final class Decoder {
    private static final TextTemplate EMPTY = new TextTemplate(new byte[0]);

    byte[] text = EMPTY.pattern;
    int length;
    private TextTemplate template = EMPTY;
    private int fieldOffset;

    /** Decodes one text. A column's indexes must be passed in order, starting at 0. */
    void decodeText(TextColumn column, int index) {
      if (index == 0) {
        fieldOffset = column.fieldsOffset;
        selectTemplate(column.templates[0]);
      }
      if (column.templates.length > 1) {
        selectTemplate(column.templates[(int) column.templateIndexes.getValue(index)]);
      }
      template.decodeFields(column.bytes, fieldOffset, text);
      fieldOffset += template.fieldCount;
    }

    private void selectTemplate(TextTemplate next) {
      if (next != template) {
        template = next;
        length = next.pattern.length;
        if (text.length < length) {
          text = new byte[2 * length];
        }
        System.arraycopy(next.pattern, 0, text, 0, length);
      }
    }
  }
}
