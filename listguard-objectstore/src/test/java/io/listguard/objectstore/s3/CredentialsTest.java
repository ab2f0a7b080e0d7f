package io.listguard.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.s3.MockServer.Reply;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** No test here uses the default chain, which could reach an instance's metadata address. */
public class CredentialsTest {
  /** Returns a new session token at each call. */
  public static final class RotatingProvider implements AwsCredentialsProvider {
    private final AtomicInteger callCount = new AtomicInteger();

    @Override
    public AwsCredentials resolveCredentials() {
      return AwsSessionCredentials.create("rotated", "secret", "t" + callCount.incrementAndGet());
    }
  }

  @AutoClose private final MockServer server = new MockServer();

  CredentialsTest() throws IOException {}

  private S3ObjectStore openStore(String providerName) {
    return new S3ObjectStore(
        server.createConfig(Map.of("store.credentials-provider", providerName)));
  }

  @Test
  void refusedTokenIsReplacedForTheNextAttempt() {
    try (var store = openStore(RotatingProvider.class.getName())) {
      store.deleteObject("key", null).join();
      assertThat(server.getLastRequest().headers().getFirst("x-amz-security-token"))
          .isEqualTo("t1");
      server.handler = request -> Reply.ofError(400, "ExpiredToken", "");
      assertThatThrownBy(store.deleteObject("key", null)::join)
          .matches(failure -> ObjectStoreException.hasKind(failure, Kind.UNAVAILABLE));
      server.handler = request -> Reply.ofError(403, "AccessDenied", "");
      assertThatThrownBy(store.deleteObject("key", Instant.now().plusSeconds(600))::join)
          .matches(failure -> ObjectStoreException.hasKind(failure, Kind.REJECTED));
      assertThat(server.getLastRequest().target())
          .contains("X-Amz-Security-Token=t2", "X-Amz-Credential=rotated");
    }
  }

  @Test
  void slowOrFailingProviderDelaysNoRequest() {
    var nanos = new AtomicLong();
    var answer =
        new AtomicReference<>(
            CompletableFuture.completedFuture(new StoreCredentials("a", "s", "")));
    var cache =
        new CredentialsCache(
            () -> answer.get().join(),
            new Ticker() {
              @Override
              public long read() {
                return nanos.addAndGet(2 * CredentialsCache.REFRESH_INTERVAL.toNanos());
              }
            });
    RequestSigner.Key first = cache.getKey().join();
    answer.set(new CompletableFuture<>());
    assertThat(cache.getKey()).isCompletedWithValue(first);
    answer.get().completeExceptionally(new IOException("the provider is down"));
    assertThat(cache.getKey()).isCompletedWithValue(first);
    answer.set(CompletableFuture.completedFuture(new StoreCredentials("b", "s", "")));
    await().until(() -> cache.getKey().join().credentials().accessKey().equals("b"));
  }

  @Test
  void providerThatNeverWorkedIsAPermanentFailure() {
    try (var store =
        new S3ObjectStore(
            server.createConfig(Map.of()),
            () -> {
              throw new IllegalStateException("no profile");
            })) {
      assertThatThrownBy(store.deleteObject("key", null)::join)
          .matches(failure -> ObjectStoreException.hasKind(failure, Kind.REJECTED))
          .hasMessageContaining("no profile");
    }
    assertThat(server.requests).isEmpty();
  }

  @Test
  void classThatIsNoProviderIsRefused() {
    for (String name : new String[] {"no.such.Provider", "java.lang.Object"}) {
      assertThatThrownBy(() -> openStore(name))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(name);
    }
  }
}
