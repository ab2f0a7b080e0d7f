package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.gateway.GatewaySettings;
import io.listguard.server.rpc.TokenSigner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterBuilderTest {
  private static final String SECRET = "s".repeat(32);

  @TempDir Path directory;

  private void configureCluster(String key, String value) throws IOException {
    ClusterBuilder builder =
        LocalCluster.builder(directory).setHosts(ProcessRole.GATEWAY, List.of("127.0.0.2"));
    assertThat(builder.set(key, value).writeHostFiles()).isNotEmpty();
  }

  private void changeSecret(String secret) throws IOException {
    LocalCluster.builder(directory).set("cluster.secret", secret).create().close();
  }

  private String readGatewayToken() throws IOException {
    return new ClusterProcess(directory, ProcessRole.GATEWAY, 0)
        .getSettings()
        .get(GatewaySettings.TOKEN);
  }

  @Test
  void generatedGatewayTokenFollowsTheSecret() throws IOException {
    configureCluster("cluster.secret", SECRET);
    assertThat(readGatewayToken())
        .isEqualTo(new TokenSigner(SECRET).createToken(TokenSigner.GATEWAY));

    changeSecret(SECRET + "2");
    assertThat(readGatewayToken())
        .isEqualTo(new TokenSigner(SECRET + "2").createToken(TokenSigner.GATEWAY));
  }

  @Test
  void onlyTheOperatorsFileHasCredentials() throws IOException {
    configureCluster("store.proxy", "http://user:proxy-password@127.0.0.1:1");
    Map<String, String> variables = LocalCluster.open(directory).getEnvironment();
    String[] credentials = {
      variables.get("LISTGUARD_TOKEN"), variables.get("AWS_SECRET_ACCESS_KEY"), "proxy-password"
    };

    assertThat(directory.resolve("cluster.env")).content().contains(credentials);
    for (String name : List.of("hadoop/core-site.xml", "client.env")) {
      assertThat(directory.resolve(name))
          .content()
          .contains(variables.get("LISTGUARD_ENDPOINTS"))
          .doesNotContain(credentials);
    }
  }

  @Test
  void configuredGatewayTokenIsKept() throws IOException {
    configureCluster("gateway.token", "restricted");
    changeSecret(SECRET);

    assertThat(readGatewayToken()).isEqualTo("restricted");
  }

  @Test
  void clientsGetTheHostOfAGatewayThatListensOnAllInterfaces() throws IOException {
    configureCluster("gateway.address", "0.0.0.0:9000");
    changeSecret(SECRET);

    assertThat(directory.resolve("cluster.env"))
        .content()
        .contains("LISTGUARD_GATEWAY_ENDPOINT='https://127.0.0.2:9000'");
  }
}
