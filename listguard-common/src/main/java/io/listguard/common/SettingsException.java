package io.listguard.common;

/** A setting is unknown, missing or malformed. The message is complete and meant for the user. */
public final class SettingsException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public SettingsException(String source, String key, String problem) {
    super(source + ": " + key + ": " + problem);
  }
}
