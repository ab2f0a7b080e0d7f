package io.listguard.common;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of durations ({@code 90s}) and sizes ({@code 64MiB}). */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(-?\\d+(?:\\.\\d+)?) ?([a-z]*)");

  // In descending order, for formatDuration.
  private static final ImmutableMap<String, Long> NANOS_PER_UNIT =
      ImmutableMap.of(
          "d", 86_400_000_000_000L,
          "h", 3_600_000_000_000L,
          "m", 60_000_000_000L,
          "s", 1_000_000_000L,
          "ms", 1_000_000L,
          "us", 1_000L,
          "ns", 1L);

  private static final ImmutableMap<String, Long> BYTES_PER_UNIT =
      ImmutableMap.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private Units() {}

  /** Parses a number followed by ns, us, ms, s, m, h or d. Zero needs no unit. */
  public static Duration parseDuration(String text) {
    return text.equals("0") ? Duration.ZERO : Duration.ofNanos(parseQuantity(text, NANOS_PER_UNIT));
  }

  /** Formats {@code duration} exactly, in the largest unit that divides it. */
  public static String formatDuration(Duration duration) {
    long nanos = duration.toNanos();
    return NANOS_PER_UNIT.entrySet().stream()
        .filter(unit -> nanos != 0 && nanos % unit.getValue() == 0)
        .map(unit -> nanos / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0s");
  }

  /** Parses a byte count. As in the AWS CLI and the JVM, 1K, 1KB and 1KiB all mean 1,024. */
  public static long parseSize(String text) {
    long size = parseQuantity(text.replaceFirst("(?i)((?<=[kmgt])i)?b$", ""), BYTES_PER_UNIT);
    if (size < 0) {
      throw new IllegalArgumentException("size '" + text + "' is negative");
    }
    return size;
  }

  private static long parseQuantity(String text, Map<String, Long> units) {
    Matcher matcher = QUANTITY.matcher(Ascii.toLowerCase(text));
    Long factor = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a number with one of the units " + units.keySet());
    }
    return new BigDecimal(matcher.group(1))
        .multiply(BigDecimal.valueOf(factor))
        .toBigInteger()
        .longValueExact();
  }
}
