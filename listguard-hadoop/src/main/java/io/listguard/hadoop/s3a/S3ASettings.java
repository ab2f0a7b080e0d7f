package io.listguard.hadoop.s3a;

import io.listguard.hadoop.GuardedPaths;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.s3a.Constants;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.S3AUtils;
import org.apache.hadoop.security.ProviderUtils;
import org.apache.hadoop.security.alias.CredentialProviderFactory;

/** Carries a job's S3A settings over to the guarded bucket. ListGuard's own keys override them. */
final class S3ASettings {
  private static final String STORE_PREFIX = "fs.listguard.store.";

  private static final Map<String, String> CREDENTIAL_KEYS =
      Map.of(
          "fs.s3a.access.key", STORE_PREFIX + "access-key",
          "fs.s3a.secret.key", STORE_PREFIX + "secret-key",
          "fs.s3a.session.token", STORE_PREFIX + "session-token");

  /** The values of S3's encryption header, by S3A's names. */
  private static final Map<String, String> ENCRYPTION_METHODS =
      Map.of("AES256", "AES256", "SSE-KMS", "aws:kms", "DSSE-KMS", "aws:kms:dsse");

  private S3ASettings() {}

  /** Refuses to guess, because a call that bypassed ListGuard could list a deleted file. */
  static boolean isGuardedBucket(URI uri, Configuration configuration) throws IOException {
    return GuardedPaths.findBucket(configuration)
        .orElseThrow(
            () ->
                new IOException(
                    "Cannot open %s: set fs.listguard.bucket to the name of the guarded bucket"
                        .formatted(uri)))
        .equals(GuardedPaths.getBucket(uri));
  }

  /** Returns a copy of {@code source} with the keys of ListGuard's client. */
  static Configuration translateSettings(URI uri, Configuration source) throws IOException {
    String bucket = GuardedPaths.getBucket(uri);
    Configuration configuration =
        selectCredentialProviders(S3AUtils.propagateBucketOptions(source, bucket));
    if (configuration.get(STORE_PREFIX + "access-key") == null
        && configuration.get(STORE_PREFIX + "credentials-provider") == null
        && !S3AUtils.lookupPassword(bucket, configuration, "fs.s3a.access.key").isEmpty()) {
      for (var keys : CREDENTIAL_KEYS.entrySet()) {
        configuration.set(
            keys.getValue(), S3AUtils.lookupPassword(bucket, configuration, keys.getKey()));
      }
    }
    String method =
        readSecret(
            bucket,
            configuration,
            "fs.s3a.encryption.algorithm",
            "fs.s3a.server-side-encryption-algorithm");
    if (!method.isEmpty() && configuration.get(STORE_PREFIX + "encryption") == null) {
      String header = ENCRYPTION_METHODS.get(method.toUpperCase(Locale.ROOT));
      if (header == null) {
        throw new IOException(
            "ListGuard does not support fs.s3a.encryption.algorithm=%s in the bucket %s"
                .formatted(method, bucket));
      }
      configuration.set(STORE_PREFIX + "encryption", header);
      configuration.set(
          STORE_PREFIX + "kms-key-id",
          readSecret(
              bucket, configuration, "fs.s3a.encryption.key", "fs.s3a.server-side-encryption.key"));
    }
    return configuration;
  }

  /** As S3A, reads its own providers first, and none whose file is in a bucket. */
  private static Configuration selectCredentialProviders(Configuration configuration)
      throws IOException {
    List<String> providers =
        new ArrayList<>(
            configuration.getStringCollection(Constants.S3A_SECURITY_CREDENTIAL_PROVIDER_PATH));
    if (!providers.isEmpty()) {
      String key = CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH;
      providers.addAll(configuration.getStringCollection(key));
      configuration.set(key, String.join(",", providers));
    }
    return ProviderUtils.excludeIncompatibleCredentialProviders(configuration, S3AFileSystem.class);
  }

  /** Hadoop 3.3.2 renamed {@code oldKey}. */
  private static String readSecret(
      String bucket, Configuration configuration, String key, String oldKey) throws IOException {
    String value = S3AUtils.lookupPassword(bucket, configuration, key);
    return value.isEmpty() ? S3AUtils.lookupPassword(bucket, configuration, oldKey) : value;
  }
}
