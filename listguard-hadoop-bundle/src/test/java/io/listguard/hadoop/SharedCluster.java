package io.listguard.hadoop;

import io.listguard.client.HadoopKeys;
import io.listguard.launcher.LocalCluster;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Right;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;

/** One cluster at 90 s lag for all tests of a JVM. Its logs stay in the test directory. */
final class SharedCluster {
  static final LocalCluster CLUSTER = startCluster();

  private SharedCluster() {}

  private static LocalCluster startCluster() {
    Path directory = Programs.TEST_DIRECTORY.resolve("cluster");
    FileUtil.fullyDelete(directory.toFile());
    try {
      return LocalCluster.builder(Files.createDirectories(directory))
          .setStoreNodeCount(1)
          .setGatewayCount(0)
          .setMaxLag(Duration.ofSeconds(90))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static URI getUri() {
    return URI.create(CLUSTER.getEnvironment().get("LISTGUARD_URI"));
  }

  /** Returns an absent path. Its parent is not the merged root, where a change takes 3 s. */
  static String createUniquePath() {
    try {
      getFileSystem().getClient().createDirectories("/tests");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "/tests/" + UUID.randomUUID();
  }

  /** Returns an empty directory that only the store has, so it is merged and shared. */
  static String createMergedDirectory() throws IOException {
    String key = "existing-" + UUID.randomUUID();
    CLUSTER.writeListedObjects(List.of(key + "/"));
    return "/" + key;
  }

  static Configuration createConfiguration() {
    var configuration = new Configuration();
    configuration.addResource(
        new org.apache.hadoop.fs.Path(
            CLUSTER.getEnvironment().get("HADOOP_CONF_DIR"), "core-site.xml"));
    // A program gets the credentials from its environment, which this JVM cannot change.
    HadoopKeys.VARIABLES_BY_KEY.forEach(
        (key, variable) -> {
          if (CLUSTER.getEnvironment().containsKey(variable)) {
            configuration.setIfUnset(key, CLUSTER.getEnvironment().get(variable));
          }
        });
    return configuration;
  }

  static ListGuardFileSystem getFileSystem() {
    try {
      return (ListGuardFileSystem) FileSystem.get(getUri(), createConfiguration());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String createToken(Right right, String path) throws IOException {
    var principal =
        Principal.newBuilder()
            .setTokenId(HexFormat.of().toHexDigits(new Random().nextLong()))
            .setName("job");
    principal.addGrantsBuilder().setRight(right).setPath(path);
    var request = AdminRequest.newBuilder().setCreateToken(principal).build();
    return getFileSystem().getClient().sendAdmin(request, Duration.ofSeconds(30)).getToken();
  }
}
