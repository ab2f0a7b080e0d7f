package io.listguard.server.importer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;

/** Extrapolates the counter or the hash in sorted keys, to guess where later pages start. */
final class KeyPredictor {
  private static final CharMatcher DECIMAL_DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher HEX_DIGITS = DECIMAL_DIGITS.or(CharMatcher.inRange('a', 'f'));
  private static final int MAX_DIGITS_PER_SIDE = 7;

  /** The span of 1,000 random hashes has a standard deviation of 3%, so this leaves few gaps. */
  private static final double PAGE_OVERLAP = 0.1;

  /** Below this step per page, its rounding error exceeds the overlap. */
  private static final int MIN_STEP = 20;

  private KeyPredictor() {}

  /**
   * Returns up to {@code count} ascending keys. Each probably precedes the end of one more page
   * after {@code keys}.
   */
  static List<String> predictPageEnds(List<String> keys, int keysPerPage, int count) {
    List<String> decimal = extrapolateKeys(keys, keysPerPage, count, 10);
    return decimal.isEmpty() ? extrapolateKeys(keys, keysPerPage, count, 16) : decimal;
  }

  private static List<String> extrapolateKeys(
      List<String> keys, int keysPerPage, int count, int radix) {
    CharMatcher digits = radix == 10 ? DECIMAL_DIGITS : HEX_DIGITS;
    String first = keys.get(0);
    String last = keys.get(keys.size() - 1);
    int offset = Strings.commonPrefix(first, last).length();
    int start = offset;
    while (start > Math.max(0, offset - MAX_DIGITS_PER_SIDE)
        && digits.matches(last.charAt(start - 1))) {
      start--;
    }
    int end = offset;
    while (end < offset + MAX_DIGITS_PER_SIDE && haveDigitAt(keys, end, digits)) {
      end++;
    }
    if (end == offset) {
      return List.of();
    }
    long lastNumber = Long.parseLong(last, start, end, radix);
    double span = (double) (lastNumber - Long.parseLong(first, start, end, radix));
    long step = (long) (span * keysPerPage / keys.size() * (1 - PAGE_OVERLAP));
    List<String> predictions = new ArrayList<>();
    for (int page = 1; page <= count && step >= MIN_STEP; page++) {
      String number = Long.toString(lastNumber + page * step, radix);
      if (number.length() <= end - start) {
        predictions.add(last.substring(0, start) + Strings.padStart(number, end - start, '0'));
      }
    }
    return predictions;
  }

  private static boolean haveDigitAt(List<String> keys, int index, CharMatcher digits) {
    return keys.stream().allMatch(key -> index < key.length() && digits.matches(key.charAt(index)));
  }
}
