package io.listguard.objectstore.s3;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The location of a bucket, and how to reach it. Each setting has an environment variable.
 *
 * @param credentials empty strings if there is a {@code credentialsProvider}
 * @param credentialsProvider a name for {@link CredentialsProviders#load}, or empty
 */
public record S3Config(
    URI endpoint,
    String bucket,
    String region,
    StoreCredentials credentials,
    String credentialsProvider,
    Addressing addressing,
    Optional<Path> caCertificate,
    Optional<URI> proxy,
    Duration idleTimeout,
    String encryption,
    String kmsKeyId) {

  /** Where a request names the bucket. */
  public enum Addressing {
    PATH,
    VIRTUAL_HOSTED
  }

  public static final Setting<URI> ENDPOINT =
      Setting.required(
          "store.endpoint",
          ValueType.HTTP_URL.filter(
              "an http or https URL without a path",
              url -> url.getRawPath().matches("/?") && url.getRawQuery() == null),
          "The object store's S3 endpoint.");
  public static final Setting<String> BUCKET =
      Setting.required(
          "store.bucket",
          ValueType.STRING.filter("a bucket name", name -> name.matches("[\\w.-]+")),
          "The guarded bucket.");
  public static final Setting<String> REGION =
      Setting.ofString("store.region", "us-east-1", "The region in request signatures.");
  public static final Setting<String> ACCESS_KEY =
      Setting.ofString(
          "store.access-key", "", "The store's access key id. Required without a provider.");
  public static final Setting<String> SECRET_KEY =
      Setting.ofString(
          "store.secret-key", "", "The store's secret access key. Required without a provider.");
  public static final Setting<String> SESSION_TOKEN =
      Setting.ofString(
          "store.session-token", "", "The token of temporary keys. They are not refreshed.");
  public static final Setting<String> CREDENTIALS_PROVIDER =
      Setting.ofString(
          "store.credentials-provider",
          "",
          "Replaces the keys: default for the AWS SDK's chain, or the class of a provider.");
  public static final Setting<Addressing> ADDRESSING =
      Setting.ofEnum(
          "store.addressing",
          Addressing.PATH,
          "Whether the bucket is in a request's path, or a prefix of the endpoint's host.");
  public static final Setting<Optional<Path>> CA_CERTIFICATE =
      new Setting<>(
          "store.ca-certificate",
          ValueType.PATH.toOptional(),
          "",
          "PEM certificates that replace the JVM's trusted ones for an https endpoint.");
  public static final Setting<Optional<URI>> PROXY =
      new Setting<>(
          "store.proxy",
          ValueType.HTTP_URL
              .filter(
                  "http://[USER:PASSWORD@]HOST:PORT",
                  url -> url.getScheme().equals("http") && url.getPort() > 0)
              .toOptional(),
          "",
          "The HTTP proxy through which connections to the store are tunneled.");
  public static final Setting<Duration> IDLE_TIMEOUT =
      new Setting<>(
          "store.idle-timeout",
          ValueType.POSITIVE_DURATION,
          "30s",
          "A request fails after this time without a byte in either direction.");
  public static final Setting<String> ENCRYPTION =
      new Setting<>(
          "store.encryption",
          ValueType.STRING.filter(
              "AES256, aws:kms, aws:kms:dsse or empty",
              name -> name.matches("|AES256|aws:kms(:dsse)?")),
          "",
          "The server-side encryption of each written object that names none itself.");
  public static final Setting<String> KMS_KEY_ID =
      Setting.ofString("store.kms-key-id", "", "The key for an aws:kms store.encryption.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          ENDPOINT,
          BUCKET,
          REGION,
          ACCESS_KEY,
          SECRET_KEY,
          SESSION_TOKEN,
          CREDENTIALS_PROVIDER,
          ADDRESSING,
          CA_CERTIFICATE,
          PROXY,
          IDLE_TIMEOUT,
          ENCRYPTION,
          KMS_KEY_ID);

  private static final Map<String, String> IRREGULAR_VARIABLES =
      ImmutableMap.of(
          BUCKET.key(), "LISTGUARD_BUCKET",
          REGION.key(), "AWS_REGION",
          ACCESS_KEY.key(), "AWS_ACCESS_KEY_ID",
          SECRET_KEY.key(), "AWS_SECRET_ACCESS_KEY",
          SESSION_TOKEN.key(), "AWS_SESSION_TOKEN");

  /** Reads each setting under the key that {@code keyMapper} gives it. */
  private record Source(Settings settings, UnaryOperator<String> keyMapper) {
    <T> Setting<T> mapKey(Setting<T> setting) {
      return new Setting<>(
          keyMapper.apply(setting.key()), setting.type(), setting.defaultText(), "");
    }

    <T> T get(Setting<T> setting) {
      return settings.get(mapKey(setting));
    }

    void check(boolean condition, Setting<?> setting, String problem) {
      if (!condition) {
        throw settings.createError(mapKey(setting), problem);
      }
    }

    StoreCredentials readCredentials() {
      for (Setting<String> key : List.of(ACCESS_KEY, SECRET_KEY)) {
        check(!get(key).isEmpty(), key, "missing; expected a string");
      }
      return new StoreCredentials(get(ACCESS_KEY), get(SECRET_KEY), get(SESSION_TOKEN));
    }

    S3Config readConfig() {
      URI endpoint = get(ENDPOINT);
      String bucket = get(BUCKET);
      check(
          get(ADDRESSING) == Addressing.PATH || !InetAddresses.isUriInetAddress(endpoint.getHost()),
          ADDRESSING,
          "virtual-hosted requires a host name in the endpoint, not " + endpoint.getHost());
      check(
          get(ADDRESSING) == Addressing.PATH || bucket.matches("[a-z0-9]+((\\.|-+)[a-z0-9]+)*"),
          ADDRESSING,
          "virtual-hosted requires a bucket that is a DNS name, not " + bucket);
      check(
          get(CA_CERTIFICATE).isEmpty() || endpoint.getScheme().equals("https"),
          CA_CERTIFICATE,
          "requires an https endpoint, not " + endpoint);
      check(
          get(KMS_KEY_ID).isEmpty() || get(ENCRYPTION).startsWith("aws:kms"),
          KMS_KEY_ID,
          "requires the encryption aws:kms or aws:kms:dsse");
      return new S3Config(
          endpoint,
          bucket,
          get(REGION),
          get(CREDENTIALS_PROVIDER).isEmpty()
              ? readCredentials()
              : new StoreCredentials("", "", ""),
          get(CREDENTIALS_PROVIDER),
          get(ADDRESSING),
          get(CA_CERTIFICATE),
          get(PROXY),
          get(IDLE_TIMEOUT),
          get(ENCRYPTION),
          get(KMS_KEY_ID));
    }
  }

  /** Has the defaults of the other settings. */
  public S3Config(
      URI endpoint,
      String bucket,
      String region,
      String accessKey,
      String secretKey,
      String sessionToken) {
    this(
        endpoint,
        bucket,
        region,
        new StoreCredentials(accessKey, secretKey, sessionToken),
        "",
        Addressing.PATH,
        Optional.empty(),
        Optional.empty(),
        Settings.DEFAULTS.get(IDLE_TIMEOUT),
        "",
        "");
  }

  /** Returns the environment variable of the setting {@code key}. */
  public static String getVariable(String key) {
    return IRREGULAR_VARIABLES.getOrDefault(
        key, "LISTGUARD_" + Ascii.toUpperCase(key).replaceAll("[.-]", "_"));
  }

  public static S3Config fromSettings(Settings settings) {
    return new Source(settings, key -> key).readConfig();
  }

  /** Returns the key pair, which {@code settings} must have. */
  public static StoreCredentials readCredentials(Settings settings) {
    return new Source(settings, key -> key).readCredentials();
  }

  /** Reads the variables of {@code cluster.env}. */
  public static S3Config fromEnvironment(Map<String, String> environment) {
    return new Source(Settings.of("environment", environment), S3Config::getVariable).readConfig();
  }

  public String accessKey() {
    return credentials.accessKey();
  }

  public String secretKey() {
    return credentials.secretKey();
  }

  /** Returns the region, and each other setting that differs from its default, by key. */
  public Map<String, String> toSettingValues() {
    Map<Setting<?>, String> texts = new HashMap<>();
    texts.put(ENDPOINT, endpoint.toString());
    texts.put(BUCKET, bucket);
    texts.put(REGION, region);
    texts.put(ACCESS_KEY, accessKey());
    texts.put(SECRET_KEY, secretKey());
    texts.put(SESSION_TOKEN, credentials.sessionToken());
    texts.put(CREDENTIALS_PROVIDER, credentialsProvider);
    texts.put(ADDRESSING, ValueType.formatConstant(addressing));
    texts.put(
        CA_CERTIFICATE, caCertificate.map(file -> file.toAbsolutePath().toString()).orElse(""));
    texts.put(PROXY, proxy.map(URI::toString).orElse(""));
    texts.put(IDLE_TIMEOUT, Units.formatDuration(idleTimeout));
    texts.put(ENCRYPTION, encryption);
    texts.put(KMS_KEY_ID, kmsKeyId);
    Map<String, String> values = new LinkedHashMap<>();
    texts.forEach(
        (setting, text) -> {
          if (setting.equals(REGION) || !text.equals(setting.defaultText())) {
            values.put(setting.key(), text);
          }
        });
    return values;
  }

  public Map<String, String> toEnvironment() {
    Map<String, String> variables = new HashMap<>();
    toSettingValues().forEach((key, text) -> variables.put(getVariable(key), text));
    return variables;
  }

  /** Returns the endpoint to which requests go, with the bucket in its host if it belongs there. */
  URI getRequestEndpoint() {
    return addressing == Addressing.PATH
        ? endpoint
        : URI.create(endpoint.getScheme() + "://" + bucket + "." + endpoint.getRawAuthority());
  }

  @Override
  public String toString() {
    return endpoint + "/" + bucket;
  }
}
