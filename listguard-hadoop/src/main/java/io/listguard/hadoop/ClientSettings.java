package io.listguard.hadoop;

import static io.listguard.client.HadoopKeys.VARIABLES_BY_KEY;

import io.listguard.client.ClientBuilder;
import io.listguard.client.ListGuardClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.ProviderUtils;

/** Reads the {@code fs.listguard.*} keys. An unset key defaults to its environment variable. */
record ClientSettings(
    Map<String, String> variables, Duration timeout, Duration storeTimeout, long partSize) {
  private static final String BUCKET_VARIABLE = "LISTGUARD_BUCKET";
  private static final Map<ClientSettings, ListGuardClient> SHARED_CLIENTS =
      new ConcurrentHashMap<>();

  static ClientSettings readFrom(Configuration configuration, String bucket) throws IOException {
    Map<String, String> variables = readVariables(configuration);
    String guardedBucket = variables.computeIfAbsent(BUCKET_VARIABLE, unused -> bucket);
    if (!guardedBucket.equals(bucket)) {
      throw new IOException(
          "The URI names the bucket '%s', but fs.listguard.bucket is '%s'"
              .formatted(bucket, guardedBucket));
    }
    return new ClientSettings(
        variables,
        readDuration(configuration, "fs.listguard.timeout", ClientBuilder.DEFAULT_TIMEOUT),
        readDuration(
            configuration, "fs.listguard.store.timeout", ClientBuilder.DEFAULT_STORE_TIMEOUT),
        configuration.getLongBytes("fs.listguard.part-size", ClientBuilder.DEFAULT_PART_SIZE));
  }

  ListGuardClient createClient() {
    return ListGuardClient.builder()
        .environment(variables)
        .timeout(timeout)
        .storeTimeout(storeTimeout)
        .partSize(partSize)
        .build();
  }

  /** Hadoop neither caches nor closes an AbstractFileSystem, so equal settings share one client. */
  ListGuardClient getSharedClient() {
    return SHARED_CLIENTS.computeIfAbsent(this, ClientSettings::createClient);
  }

  /** Restates a configuration error in terms of Hadoop's keys. */
  static IOException translateFailure(IllegalArgumentException failure) {
    String message = String.valueOf(failure.getMessage());
    for (var setting : VARIABLES_BY_KEY.entrySet()) {
      message = message.replace(setting.getValue(), setting.getKey());
    }
    return new IOException("Invalid ListGuard configuration: " + message, failure);
  }

  private static Duration readDuration(
      Configuration configuration, String key, Duration defaultValue) {
    return Duration.ofMillis(
        configuration.getTimeDuration(key, defaultValue.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static Map<String, String> readVariables(Configuration configuration) throws IOException {
    Configuration source =
        ProviderUtils.excludeIncompatibleCredentialProviders(
            configuration, ListGuardFileSystem.class);
    Map<String, String> variables = new HashMap<>(System.getenv());
    for (var setting : VARIABLES_BY_KEY.entrySet()) {
      char[] value = source.getPassword(setting.getKey());
      if (value != null) {
        variables.put(setting.getValue(), new String(value).trim());
      }
    }
    return variables;
  }
}
