package io.listguard.objectstore.s3;

import com.google.common.collect.ImmutableMap;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * The location of a bucket, addressed in path style, and the credentials for it.
 *
 * @param sessionToken empty unless the credentials are temporary
 */
public record S3Config(
    URI endpoint,
    String bucket,
    String region,
    String accessKey,
    String secretKey,
    String sessionToken) {

  private static final String DEFAULT_REGION = "us-east-1";
  private static final ValueType<String> BUCKET_NAME =
      ValueType.STRING.filter("a bucket name", name -> name.matches("[\\w.-]+"));

  public static final Setting<URI> ENDPOINT =
      Setting.required("store.endpoint", ValueType.HTTP_URL, "The object store's S3 endpoint.");
  public static final Setting<String> BUCKET =
      Setting.required("store.bucket", BUCKET_NAME, "The guarded bucket.");
  public static final Setting<String> REGION =
      Setting.ofString("store.region", DEFAULT_REGION, "The region in request signatures.");
  public static final Setting<String> ACCESS_KEY =
      Setting.required("store.access-key", ValueType.STRING, "The store's access key id.");
  public static final Setting<String> SECRET_KEY =
      Setting.required("store.secret-key", ValueType.STRING, "The store's secret access key.");

  public static final List<Setting<?>> SETTINGS =
      List.of(ENDPOINT, BUCKET, REGION, ACCESS_KEY, SECRET_KEY);

  private static final Setting<URI> ENDPOINT_VARIABLE =
      Setting.required("LISTGUARD_STORE_ENDPOINT", ValueType.HTTP_URL, "");
  private static final Setting<String> BUCKET_VARIABLE =
      Setting.required("LISTGUARD_BUCKET", BUCKET_NAME, "");
  private static final Setting<String> REGION_VARIABLE =
      Setting.ofString("AWS_REGION", DEFAULT_REGION, "");
  private static final Setting<String> ACCESS_KEY_VARIABLE =
      Setting.required("AWS_ACCESS_KEY_ID", ValueType.STRING, "");
  private static final Setting<String> SECRET_KEY_VARIABLE =
      Setting.required("AWS_SECRET_ACCESS_KEY", ValueType.STRING, "");

  public static S3Config fromSettings(Settings settings) {
    return new S3Config(
        settings.get(ENDPOINT),
        settings.get(BUCKET),
        settings.get(REGION),
        settings.get(ACCESS_KEY),
        settings.get(SECRET_KEY),
        "");
  }

  /** Reads the variables of {@code cluster.env}. */
  public static S3Config fromEnvironment(Map<String, String> environment) {
    Settings variables = Settings.of("environment", environment);
    return new S3Config(
        variables.get(ENDPOINT_VARIABLE),
        variables.get(BUCKET_VARIABLE),
        variables.get(REGION_VARIABLE),
        variables.get(ACCESS_KEY_VARIABLE),
        variables.get(SECRET_KEY_VARIABLE),
        environment.getOrDefault("AWS_SESSION_TOKEN", ""));
  }

  public Map<String, String> toEnvironment() {
    return ImmutableMap.of(
        ENDPOINT_VARIABLE.key(), endpoint.toString(),
        BUCKET_VARIABLE.key(), bucket,
        REGION_VARIABLE.key(), region,
        ACCESS_KEY_VARIABLE.key(), accessKey,
        SECRET_KEY_VARIABLE.key(), secretKey);
  }

  @Override
  public String toString() {
    return endpoint + "/" + bucket;
  }
}
