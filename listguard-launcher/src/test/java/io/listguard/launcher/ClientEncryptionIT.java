package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientEncryptionIT {
  @Test
  void objectAtTheFilesKeyHasTheEncryptionOfItsWriter(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setIndexNodeCount(1)
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setMaxLag(Duration.ZERO)
            .start()) {
      var environment = new HashMap<>(cluster.getEnvironment());
      environment.put("LISTGUARD_STORE_ENCRYPTION", "aws:kms");
      environment.put("LISTGUARD_STORE_KMS_KEY_ID", "job-key");
      try (ObjectStore store = new S3ObjectStore(S3Config.fromEnvironment(environment));
          var client = ListGuardClient.builder().environment(environment).build();
          var sharingClient =
              ListGuardClient.builder()
                  .environment(cluster.getEnvironment())
                  .store(store)
                  .build()) {
        client.put("/t/empty", new byte[0], CreateOptions.EXCLUSIVE.withParents());
        client.put("/t/put", new byte[1], CreateOptions.EXCLUSIVE);
        try (var output = client.create("/t/stream", CreateOptions.EXCLUSIVE)) {
          output.write(1);
        }
        sharingClient.put("/t/shared", new byte[1], CreateOptions.EXCLUSIVE);

        List<String> keys = List.of("t/empty", "t/put", "t/shared", "t/stream");
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    store.listObjects(ListRequest.ofPrefix("t/")).join().objects().stream()
                        .map(object -> object.key())
                        .toList()
                        .containsAll(keys));
        for (String key : keys) {
          assertThat(store.headObject(key).join().metadata().headers())
              .as(key)
              .containsEntry(ObjectMetadata.ENCRYPTION, "aws:kms")
              .containsEntry(ObjectMetadata.ENCRYPTION + "-aws-kms-key-id", "job-key");
        }
      }
    }
  }
}
