package io.listguard.hadoop.s3a;

import static org.apache.hadoop.security.alias.CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.alias.CredentialProvider;
import org.apache.hadoop.security.alias.CredentialProviderFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3ASettingsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        CREDENTIAL_PROVIDER_PATH,
        "fs.s3a.security.credential.provider.path",
        "fs.s3a.bucket.data.security.credential.provider.path"
      })
  void readsTheProvidersThatS3AReads(String key, @TempDir Path directory) throws IOException {
    String localProvider = "localjceks://file" + directory.resolve("secrets.jceks");
    var creation = new Configuration();
    creation.set(CREDENTIAL_PROVIDER_PATH, localProvider);
    CredentialProvider provider = CredentialProviderFactory.getProviders(creation).get(0);
    provider.createCredentialEntry("fs.s3a.encryption.algorithm", "SSE-KMS".toCharArray());
    provider.flush();

    var job = new Configuration();
    job.set("fs.s3a.impl", GuardedS3AFileSystem.class.getName());
    // Without endpoints, a call that opens the bucket fails before it connects.
    job.set("fs.listguard.bucket", "data");
    job.set(key, localProvider + ",jceks://s3a@data/secrets.jceks");
    Configuration translated = S3ASettings.translateSettings(URI.create("s3a://data"), job);

    assertThat(translated.get("fs.listguard.store.encryption")).isEqualTo("aws:kms");
    assertThat(translated.get(CREDENTIAL_PROVIDER_PATH)).isEqualTo(localProvider);
  }
}
