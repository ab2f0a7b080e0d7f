package io.listguard.client;

import com.google.common.collect.ImmutableMap;

/** The Hadoop configuration keys that stand for a client's environment variables. */
public final class HadoopKeys {
  public static final ImmutableMap<String, String> VARIABLES_BY_KEY =
      ImmutableMap.of(
          "fs.listguard.endpoints", "LISTGUARD_ENDPOINTS",
          "fs.listguard.token", "LISTGUARD_TOKEN",
          "fs.listguard.ca-certificate", "LISTGUARD_CA_CERTIFICATE",
          "fs.listguard.bucket", "LISTGUARD_BUCKET",
          "fs.listguard.store.endpoint", "LISTGUARD_STORE_ENDPOINT",
          "fs.listguard.store.region", "AWS_REGION",
          "fs.listguard.store.access-key", "AWS_ACCESS_KEY_ID",
          "fs.listguard.store.secret-key", "AWS_SECRET_ACCESS_KEY");

  private HadoopKeys() {}
}
