package io.listguard.common;

import static java.util.Comparator.comparingInt;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The immutable setting values of one process. {@link #get} parses, so call it at start-up. */
public final class Settings {
  /** Has the default of every setting. */
  public static final Settings DEFAULTS = of("settings", Map.of());

  private static final Pattern ASSIGNMENT = Pattern.compile("\\s*([\\w.-]+)\\s*[=:\\s](.*)");

  private final String source;
  private final Path baseDirectory;
  private final ImmutableSortedMap<String, String> values;

  private Settings(String source, Path baseDirectory, Map<String, String> values) {
    this.baseDirectory = baseDirectory;
    this.source = source;
    this.values = ImmutableSortedMap.copyOf(values);
  }

  /** Wraps {@code values} unvalidated. Error messages name {@code source} as their origin. */
  public static Settings of(String source, Map<String, String> values) {
    return new Settings(source, Path.of(""), values);
  }

  /**
   * Reads a UTF-8 {@code .properties} file and validates it against {@code declarations}. Relative
   * paths in it start at its directory.
   */
  public static Settings load(Path file, Collection<? extends Setting<?>> declarations)
      throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory, not a .properties file");
    }
    String text;
    try {
      text = Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not encoded in UTF-8", e);
    }
    var settings =
        new Settings(
            file.toString(),
            file.toAbsolutePath().resolveSibling(""),
            parseProperties(file.toString(), text));
    settings.validate(declarations);
    return settings;
  }

  /** Rejects the mistakes for which {@link Properties} would return an unintended value. */
  private static Map<String, String> parseProperties(String source, String text)
      throws IOException {
    List<String> lines = text.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).matches("\\s*[^#!\\s].*\\s#.*")) {
        throw new SettingsException(
            source,
            "line " + (index + 1),
            "a comment needs its own line; in a value, write \\# for a # after a space");
      }
      Matcher assignment = ASSIGNMENT.matcher(lines.get(index));
      if (assignment.matches()) {
        checkValueSyntax(source, assignment.group(1), assignment.group(2).strip());
      }
    }
    Map<String, String> values = new TreeMap<>();
    new Properties() {
      @Override
      public synchronized @Nullable Object put(Object key, Object value) {
        String previous = values.put((String) key, (String) value);
        if (previous != null && !previous.equals(value)) {
          throw new SettingsException(source, (String) key, "set twice, with different values");
        }
        return previous;
      }
    }.load(new StringReader(text));
    return values;
  }

  /** The messages omit {@code text}, which may be a secret. */
  private static void checkValueSyntax(String source, String key, String text) {
    if (text.matches("([\"']).*\\1")) {
      throw new SettingsException(
          source,
          key,
          "quotes would be part of the value; remove them, or put \\ before the first");
    }
    if (text.matches(".*\\s;.*")) {
      throw new SettingsException(
          source, key, "; starts no comment; in a value, write \\; for a ; after a space");
    }
  }

  /** Throws a {@link SettingsException} for an unknown key or a missing or malformed value. */
  public void validate(Collection<? extends Setting<?>> declarations) {
    checkKeys(declarations);
    declarations.forEach(this::get);
  }

  /** Throws a {@link SettingsException} for a key that is not among {@code declarations}. */
  public void checkKeys(Collection<? extends Setting<?>> declarations) {
    var knownKeys = declarations.stream().map(Setting::key).toList();
    for (String key : values.keySet()) {
      if (!knownKeys.contains(key)) {
        String suggestion =
            knownKeys.stream()
                .max(comparingInt(known -> measureSimilarity(known, key)))
                .map(known -> "; the closest is " + known)
                .orElse("");
        throw new SettingsException(source, key, "unknown setting" + suggestion);
      }
    }
  }

  private static int measureSimilarity(String first, String second) {
    return Strings.commonPrefix(first, second).length()
        + Strings.commonSuffix(first, second).length();
  }

  public <T> T get(Setting<T> setting) {
    String text = values.getOrDefault(setting.key(), setting.defaultText());
    if (text == null) {
      throw createError(setting, "missing; expected " + setting.type().expectedForm());
    }
    try {
      return resolvePaths(setting.type().parse(text));
    } catch (IllegalArgumentException e) {
      throw createError(setting, String.valueOf(e.getMessage()));
    }
  }

  @SuppressWarnings("unchecked") // Each branch returns the type that it was given.
  private <T> T resolvePaths(T value) {
    if (value instanceof Optional<?> optional) {
      return (T) optional.map(this::resolvePaths);
    }
    return value instanceof Path path ? (T) baseDirectory.resolve(path) : value;
  }

  /** Returns the exception for a value that is well formed but unusable. */
  public SettingsException createError(Setting<?> setting, String problem) {
    return new SettingsException(source, setting.key(), problem);
  }

  /** Returns the text of each of {@code settings} that was given, by key. */
  public Map<String, String> getTexts(Collection<? extends Setting<?>> settings) {
    return Maps.filterKeys(
        values, key -> settings.stream().anyMatch(setting -> setting.key().equals(key)));
  }

  /** Returns a copy in which {@code setting} has the value {@code text}. */
  public Settings with(Setting<?> setting, String text) {
    return withAll(Map.of(setting.key(), text));
  }

  public Settings withAll(Map<String, String> overrides) {
    var merged = new TreeMap<>(values);
    merged.putAll(overrides);
    return new Settings(source, baseDirectory, merged);
  }

  /** Returns the contents of a file for {@link #load}, sorted by key. It may contain secrets. */
  public String toPropertiesText() {
    var properties = new Properties();
    properties.putAll(values);
    var writer = new StringWriter();
    try {
      properties.store(writer, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return writer
        .toString()
        .lines()
        .filter(line -> !line.startsWith("#"))
        // Properties.store escapes every colon, which only keys need. URLs read better without.
        .map(line -> line.replace("\\:", ":").replace(" ;", " \\;") + "\n")
        .sorted()
        .collect(Collectors.joining());
  }

  /** Loads the file that the arguments of a main method name. */
  public static Settings loadFromArguments(
      String[] arguments, Collection<? extends Setting<?>> declarations) throws IOException {
    if (arguments.length != 2 || !arguments[0].equals("--config")) {
      throw new IllegalArgumentException("Expected the arguments --config FILE");
    }
    return load(Path.of(arguments[1]), declarations);
  }
}
