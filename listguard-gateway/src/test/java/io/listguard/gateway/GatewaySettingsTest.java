package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.StoreCredentials;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaySettingsTest {
  private static Optional<StoreCredentials> getDefaultKeyPair(String address, String storeEndpoint)
      throws IOException {
    return GatewaySettings.getClientCredentials(
        Settings.of("test", Map.of())
            .with(GatewaySettings.ADDRESS, address)
            .with(S3Config.ENDPOINT, storeEndpoint)
            .with(S3Config.BUCKET, "data")
            .with(S3Config.ACCESS_KEY, "store")
            .with(S3Config.SECRET_KEY, "secret"));
  }

  @Test
  void gatewayOffLoopbackHasNoDefaultKeyPair() throws IOException {
    assertThat(getDefaultKeyPair("0.0.0.0:1", "http://127.0.0.1:1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://store.test", "http://192.0.2.1:9000"})
  void loopbackGatewayOfARemoteStoreHasNoDefaultKeyPair(String storeEndpoint) throws IOException {
    assertThat(getDefaultKeyPair("127.0.0.1:1", storeEndpoint)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://127.0.0.2:1", "http://[::1]:1", "http://localhost:1"})
  void gatewayOfALocalClusterAcceptsTheKeyPairOfItsEnvironment(String storeEndpoint)
      throws IOException {
    assertThat(getDefaultKeyPair("127.0.0.1:1", storeEndpoint))
        .contains(new StoreCredentials("store", "secret", ""));
  }
}
