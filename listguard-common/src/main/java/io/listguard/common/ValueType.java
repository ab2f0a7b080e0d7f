package io.listguard.common;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The syntax of a setting's value.
 *
 * @param expectedForm completes "expected ..." in error messages and the settings reference
 * @param parser throws IllegalArgumentException or ArithmeticException for malformed text
 */
public record ValueType<T>(String expectedForm, Function<String, T> parser) {
  public static final ValueType<String> STRING = new ValueType<>("a string", text -> text);

  public static final ValueType<Path> PATH =
      STRING
          .filter(
              "a file path without a leading ~", text -> !text.isEmpty() && !text.startsWith("~"))
          .map(Path::of);

  public static final ValueType<Boolean> BOOLEAN =
      STRING.filter("true or false", text -> text.matches("(?i)true|false")).map(Boolean::valueOf);

  public static final ValueType<Duration> SIGNED_DURATION =
      new ValueType<>("a duration such as 500ms or -2s", Units::parseDuration);

  public static final ValueType<Duration> DURATION =
      SIGNED_DURATION.filter("a duration such as 500ms, 90s or 5m", value -> !value.isNegative());

  public static final ValueType<Duration> POSITIVE_DURATION =
      DURATION.filter("a positive duration such as 500ms, 90s or 5m", value -> !value.isZero());

  public static final ValueType<Long> SIZE =
      new ValueType<>("a size such as 64KiB or 2GiB", Units::parseSize);

  public static final ValueType<HostAndPort> ADDRESS =
      STRING
          .map(HostAndPort::fromString)
          .filter("HOST:PORT", address -> address.hasPort() && !address.getHost().isEmpty());

  public static final ValueType<URI> HTTP_URL =
      STRING
          .map(URI::create)
          .filter(
              "an http or https URL",
              url -> url.getHost() != null && String.valueOf(url.getScheme()).matches("https?"));

  public static ValueType<Integer> ofInt(int min, int max) {
    return ofRange("an integer", Integer::valueOf, min, max, max == Integer.MAX_VALUE);
  }

  public static ValueType<Long> ofLong(long min, long max) {
    return ofRange("an integer", Long::valueOf, min, max, max == Long.MAX_VALUE);
  }

  public static ValueType<Double> ofDouble(double min, double max) {
    return ofRange("a number", Double::valueOf, min, max, max >= Double.MAX_VALUE);
  }

  private static <N extends Comparable<N>> ValueType<N> ofRange(
      String name, Function<String, N> parser, N min, N max, boolean unbounded) {
    return STRING
        .map(parser)
        .filter(
            name + (unbounded ? " of at least " + min : " from " + min + " to " + max),
            value -> value.compareTo(min) >= 0 && value.compareTo(max) <= 0);
  }

  /** Accepts a constant's name in any letter case, with hyphens or underscores. */
  public static <E extends Enum<E>> ValueType<E> ofEnum(Class<E> type) {
    return new ValueType<>(
        Arrays.stream(type.getEnumConstants())
            .map(ValueType::formatConstant)
            .collect(joining(", ", "one of ", "")),
        text -> Enum.valueOf(type, Ascii.toUpperCase(text).replace('-', '_')));
  }

  /** Returns a constant's name as it is written in settings and on the command line. */
  public static String formatConstant(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name()).replace('_', '-');
  }

  /** Parses {@code text}, or throws an IllegalArgumentException that gives the expected form. */
  public T parse(String text) {
    try {
      return parser.apply(text.strip());
    } catch (IllegalArgumentException | ArithmeticException e) {
      // A URL can have a password before its last '@', and the parser's exception repeats the text.
      String redactedText = text.replaceFirst("(?s)^(\\w+://)?.*@", "$1***@");
      throw new IllegalArgumentException(
          "expected " + expectedForm + ", got '" + redactedText + "'",
          redactedText.equals(text) ? e : null);
    }
  }

  public <R> ValueType<R> map(Function<T, R> conversion) {
    return new ValueType<>(expectedForm, parser.andThen(conversion));
  }

  public ValueType<T> filter(String newExpectedForm, Predicate<T> isValid) {
    return new ValueType<>(
        newExpectedForm,
        text -> {
          T value = parser.apply(text);
          checkArgument(isValid.test(value));
          return value;
        });
  }

  public ValueType<List<T>> toList() {
    Splitter splitter = Splitter.on(',').trimResults().omitEmptyStrings();
    return new ValueType<>(
        "a comma-separated list, each " + expectedForm,
        text -> splitter.splitToStream(text).map(parser).toList());
  }

  /** Also accepts the empty string, which means no value. */
  public ValueType<Optional<T>> toOptional() {
    return new ValueType<>(
        expectedForm + ", or empty",
        text -> text.isEmpty() ? Optional.empty() : Optional.of(parser.apply(text)));
  }
}
