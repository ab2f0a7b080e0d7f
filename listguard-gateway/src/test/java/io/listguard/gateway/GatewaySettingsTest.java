package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.objectstore.s3.S3Config;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GatewaySettingsTest {
  @Test
  void gatewayOffLoopbackHasNoDefaultKeyPair() throws IOException {
    Settings settings =
        Settings.of("test", Map.of())
            .with(GatewaySettings.ADDRESS, "0.0.0.0:1")
            .with(S3Config.ENDPOINT, "http://127.0.0.1:1")
            .with(S3Config.BUCKET, "data")
            .with(S3Config.ACCESS_KEY, "store")
            .with(S3Config.SECRET_KEY, "secret");
    assertThat(GatewaySettings.getClientCredentials(settings)).isEmpty();
  }
}
