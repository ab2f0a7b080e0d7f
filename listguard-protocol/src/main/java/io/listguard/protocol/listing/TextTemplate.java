package io.listguard.protocol.listing;

import static io.listguard.protocol.listing.MalformedBlockException.checkFormat;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The bytes that some UTF-8 texts of one length have in common. Two byte values that UTF-8 never
 * uses mark the variable fields, and each text is stored as one byte per field.
 */
final class TextTemplate {
  /** Starts a field of two lowercase hexadecimal digits. */
  private static final byte HEX_FIELD = (byte) 0xfe;

  /** A field of one arbitrary byte. */
  private static final byte BYTE_FIELD = (byte) 0xff;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final short[] HEX_PAIRS = new short[256];

  static {
    HexFormat hex = HexFormat.of();
    for (int i = 0; i < HEX_PAIRS.length; i++) {
      HEX_PAIRS[i] = (short) (hex.toHighHexDigit(i) | (hex.toLowHexDigit(i) << 8));
    }
  }

  final byte[] pattern;
  final int fieldCount;
  private final int[] hexOffsets;
  private final int[] byteOffsets;

  TextTemplate(byte[] pattern) {
    this.pattern = pattern;
    int[] hexFields = new int[pattern.length / 2];
    int[] byteFields = new int[pattern.length];
    int hexCount = 0;
    int byteCount = 0;
    for (int i = 0; i < pattern.length; i++) {
      if (pattern[i] == HEX_FIELD) {
        checkFormat(i + 1 < pattern.length, "a hexadecimal field is truncated");
        hexFields[hexCount++] = i++;
      } else if (pattern[i] == BYTE_FIELD) {
        byteFields[byteCount++] = i;
      }
    }
    hexOffsets = Arrays.copyOf(hexFields, hexCount);
    byteOffsets = Arrays.copyOf(byteFields, byteCount);
    fieldCount = hexCount + byteCount;
  }

  /** Returns the template of {@code texts}, which all have the same length. */
  static TextTemplate deriveFrom(byte[][] texts) {
    byte[] pattern = texts[0].clone();
    byte[] differences = findDifferences(texts);
    for (int i = 0; i < pattern.length; i++) {
      if (differences[i] == 0) {
        continue;
      }
      if (i + 1 < pattern.length && haveHexPair(texts, i)) {
        pattern[i++] = HEX_FIELD;
      } else {
        pattern[i] = BYTE_FIELD;
      }
    }
    return new TextTemplate(pattern);
  }

  /** Returns, at each offset, the bits in which any text differs from the first. */
  private static byte[] findDifferences(byte[][] texts) {
    byte[] first = texts[0];
    byte[] differences = new byte[first.length];
    if (first.length < Long.BYTES) {
      for (byte[] text : texts) {
        for (int i = 0; i < first.length; i++) {
          differences[i] = (byte) (differences[i] | (text[i] ^ first[i]));
        }
      }
      return differences;
    }
    ByteBuffer words = ByteBuffer.wrap(differences).order(ByteOrder.LITTLE_ENDIAN);
    for (int start = 0; start < first.length; start += Long.BYTES) {
      int offset = Math.min(start, first.length - Long.BYTES);
      long firstWord = BlockInput.getLong(first, offset);
      long difference = 0;
      for (byte[] text : texts) {
        difference |= BlockInput.getLong(text, offset) ^ firstWord;
      }
      words.putLong(offset, difference);
    }
    return differences;
  }

  private static boolean haveHexPair(byte[][] texts, int offset) {
    for (byte[] text : texts) {
      if (HEX_PAIRS[packHexPair(text, offset)] != (short) SHORTS.get(text, offset)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the value of two hexadecimal digits, or an arbitrary value below 256. */
  private static int packHexPair(byte[] text, int offset) {
    int pair = (short) SHORTS.get(text, offset);
    // Bit 6 is set in the letters, whose low four bits are 9 below their value.
    int digits = (pair & 0x0f0f) + 9 * ((pair >> 6) & 0x0101);
    return ((digits << 4) | (digits >> 8)) & 0xff;
  }

  /** Writes the fields of {@code text} at {@code fieldOffset}. */
  void encodeFields(byte[] text, byte[] fields, int fieldOffset) {
    for (int offset : hexOffsets) {
      fields[fieldOffset++] = (byte) packHexPair(text, offset);
    }
    for (int offset : byteOffsets) {
      fields[fieldOffset++] = text[offset];
    }
  }

  /** Writes the fields at {@code fieldOffset} into {@code count} texts, which hold the pattern. */
  void decodeFields(byte[] block, int fieldOffset, byte[][] texts, int count) {
    for (int offset : hexOffsets) {
      for (int i = 0, source = fieldOffset++; i < count; i++, source += fieldCount) {
        SHORTS.set(texts[i], offset, HEX_PAIRS[block[source] & 0xff]);
      }
    }
    for (int offset : byteOffsets) {
      for (int i = 0, source = fieldOffset++; i < count; i++, source += fieldCount) {
        texts[i][offset] = block[source];
      }
    }
  }
}
