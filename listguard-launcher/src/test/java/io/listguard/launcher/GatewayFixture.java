package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.listguard.client.ListGuardClient;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A cluster with one gateway and a short lag, and clients of the gateway, store and index. */
record GatewayFixture(
    LocalCluster cluster, String bucket, S3Client gateway, S3Client store, ListGuardClient client)
    implements AutoCloseable {
  static final String OWNER = "111122223333";
  static final int BUFFER_LIMIT_MIB = 160;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  static GatewayFixture start(Path directory) throws IOException {
    return start(LocalCluster.builder(directory));
  }

  static GatewayFixture start(ClusterBuilder builder) throws IOException {
    LocalCluster cluster =
        builder
            .setGatewayCount(1)
            .setMaxLag(Duration.ofSeconds(1))
            .set("cluster.partitions", "3")
            .set("gateway.bucket-owner", OWNER)
            .set("gateway.buffer-limit", BUFFER_LIMIT_MIB + "MiB")
            .start();
    try (var simulator = cluster.connectSimulator()) {
      simulator.configure(
          Map.of(
              "simulator.list-lag",
              "0s",
              "simulator.delete-lag",
              "0s",
              "simulator.overwrite-lag",
              "0s"));
    }
    S3Config config = S3Config.fromEnvironment(cluster.getEnvironment());
    return new GatewayFixture(
        cluster,
        config.bucket(),
        connect(config, URI.create(cluster.getEnvironment().get("LISTGUARD_GATEWAY_ENDPOINT"))),
        connect(config, config.endpoint()),
        ListGuardClient.builder().environment(cluster.getEnvironment()).build());
  }

  private static S3Client connect(S3Config config, URI endpoint) {
    return connect(config.accessKey(), config.secretKey(), endpoint);
  }

  S3Client connectToGateway(String accessKey, String secretKey) {
    return connect(
        accessKey,
        secretKey,
        URI.create(cluster.getEnvironment().get("LISTGUARD_GATEWAY_ENDPOINT")));
  }

  private static S3Client connect(String accessKey, String secretKey, URI endpoint) {
    return configureClient(accessKey, secretKey, endpoint).build();
  }

  static S3ClientBuilder configureClient(String accessKey, String secretKey, URI endpoint) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)));
  }

  void importDirectory(String path) throws IOException {
    client.sendOverlay(OverlayRequest.newBuilder().setStartImport(path).build(), TIMEOUT);
    await().atMost(TIMEOUT).until(() -> getBacklog(path).getImportCount() == 0);
  }

  void awaitConverged(String path) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(getBacklog(path)).matches(Backlog::getConverged));
  }

  private Backlog getBacklog(String path) throws IOException {
    return client
        .sendOverlay(OverlayRequest.newBuilder().setGetBacklog(path).build(), TIMEOUT)
        .getBacklog();
  }

  @Override
  public void close() throws IOException {
    gateway.close();
    store.close();
    client.close();
    cluster.close();
  }
}
