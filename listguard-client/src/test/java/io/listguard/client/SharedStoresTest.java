package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedStoresTest {
  @Test
  void sharesStoreWithEqualCredentialsUntilItsLastRelease() {
    ObjectStore store = acquireStore("secret");
    assertThat(acquireStore("other")).isNotSameAs(store);
    assertThat(acquireStore("secret")).isSameAs(store);
    SharedStores.releaseStore(store);
    assertThat(acquireStore("secret")).isSameAs(store);
    SharedStores.releaseStore(store);
    SharedStores.releaseStore(store);
    assertThat(acquireStore("secret")).isNotSameAs(store);
  }

  /** The store never connects. */
  private static ObjectStore acquireStore(String secretKey) {
    Map<String, String> environment =
        Map.of(
            "LISTGUARD_STORE_ENDPOINT", "http://127.0.0.1:1",
            "LISTGUARD_BUCKET", "bucket",
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "key",
            "AWS_SECRET_ACCESS_KEY", secretKey);
    return SharedStores.acquireStore(S3Config.fromEnvironment(environment), null);
  }
}
