package io.listguard.launcher;

import com.google.common.collect.Maps;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.SettingsException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Values that replace generated or stored settings. A plain key applies to every process that
 * declares it, and one such as {@code index-1:KEY} to that process alone.
 */
record SettingOverrides(Map<String, String> values) {
  private static final String SOURCE = "--set";

  Map<String, String> selectValues(ClusterProcess process) {
    List<String> keys = process.getRole().getDeclarations().stream().map(Setting::key).toList();
    Map<String, String> selected = new HashMap<>(Maps.filterKeys(values, keys::contains));
    String prefix = process.getName() + ":";
    values.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            selected.put(key.substring(prefix.length()), value);
          }
        });
    return selected;
  }

  /** Rejects a key that no kind of process declares, or that names an absent process. */
  void checkKeys(Collection<ClusterProcess> processes) {
    Settings.of(SOURCE, Maps.filterKeys(values, key -> !key.contains(":")))
        .checkKeys(
            Stream.of(ProcessRole.values())
                .flatMap(role -> role.getDeclarations().stream())
                .toList());
    for (String key : values.keySet()) {
      if (key.contains(":")
          && processes.stream().noneMatch(process -> key.startsWith(process.getName() + ":"))) {
        throw new SettingsException(SOURCE, key, "the processes are " + processes);
      }
    }
  }
}
