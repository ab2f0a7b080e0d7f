package io.listguard.common;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of one key of a {@code .properties} file. Each component keeps its declarations
 * in a list, which validates files and generates docs/operating/settings.md.
 *
 * @param defaultText the default as it would be written in a file, or null if the key is required
 */
public record Setting<T>(
    String key, ValueType<T> type, @Nullable String defaultText, String description) {

  public Setting {
    if (defaultText != null) {
      type.parse(defaultText);
    }
  }

  public static <T> Setting<T> required(String key, ValueType<T> type, String description) {
    return new Setting<>(key, type, null, description);
  }

  public static Setting<String> ofString(String key, String defaultValue, String description) {
    return new Setting<>(key, ValueType.STRING, defaultValue, description);
  }

  public static Setting<Path> ofPath(String key, String defaultValue, String description) {
    return new Setting<>(key, ValueType.PATH, defaultValue, description);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(key, ValueType.BOOLEAN, String.valueOf(defaultValue), description);
  }

  public static Setting<Integer> ofInt(
      String key, int defaultValue, int min, int max, String description) {
    return new Setting<>(key, ValueType.ofInt(min, max), String.valueOf(defaultValue), description);
  }

  public static Setting<Long> ofLong(
      String key, long defaultValue, long min, long max, String description) {
    return new Setting<>(
        key, ValueType.ofLong(min, max), String.valueOf(defaultValue), description);
  }

  public static Setting<Double> ofDouble(
      String key, double defaultValue, double min, double max, String description) {
    return new Setting<>(
        key, ValueType.ofDouble(min, max), String.valueOf(defaultValue), description);
  }

  public static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(key, ValueType.DURATION, defaultText, description);
  }

  /** Declares a number of bytes. */
  public static Setting<Long> ofSize(String key, String defaultText, String description) {
    return new Setting<>(key, ValueType.SIZE, defaultText, description);
  }

  public static <E extends Enum<E>> Setting<E> ofEnum(
      String key, E defaultValue, String description) {
    return new Setting<>(
        key,
        ValueType.ofEnum(defaultValue.getDeclaringClass()),
        ValueType.formatConstant(defaultValue),
        description);
  }

  public static <T> Setting<List<T>> ofList(
      String key, ValueType<T> elementType, String defaultText, String description) {
    return new Setting<>(key, elementType.toList(), defaultText, description);
  }
}
