package io.listguard.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.listguard.client.transport.RequestSender;
import io.listguard.common.Scheduler;
import io.listguard.common.SystemScheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.CredentialsProviders;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.StoreCredentials;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.rpc.Tls;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link ListGuardClient}. A missing or invalid value raises {@link
 * IllegalArgumentException}. By default all clients of a JVM share their daemon threads.
 */
public final class ClientBuilder {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(9);
  public static final Duration DEFAULT_STORE_TIMEOUT = Duration.ofMinutes(2);
  public static final int DEFAULT_PART_SIZE = 16 << 20;

  private static final String ENDPOINTS = "LISTGUARD_ENDPOINTS";
  private static final String DISCOVERY = "LISTGUARD_DISCOVERY";
  private static final String BUCKET = "LISTGUARD_BUCKET";
  private static final String JOB = "LISTGUARD_JOB";
  private static final String TOKEN = "LISTGUARD_TOKEN";
  private static final String CA_CERTIFICATE = "LISTGUARD_CA_CERTIFICATE";

  /** Values that were read from a file may have a byte order mark or a line end. */
  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

  private final Map<String, String> variables = new HashMap<>();
  private long listingCacheBytes = 32 << 20;
  private Duration timeout = DEFAULT_TIMEOUT;
  private Duration storeTimeout = DEFAULT_STORE_TIMEOUT;
  private int partSize = DEFAULT_PART_SIZE;
  private @Nullable Scheduler scheduler;
  private @Nullable RpcTransport transport;
  private @Nullable ObjectStore store;
  private @Nullable Supplier<StoreCredentials> storeCredentials;

  private static final class SharedScheduler {
    static final Scheduler INSTANCE =
        new SystemScheduler("listguard-client", Runtime.getRuntime().availableProcessors());
  }

  ClientBuilder() {}

  /** Takes the index's and the store's addresses and credentials, named as in cluster.env. */
  public ClientBuilder environment(Map<String, String> environment) {
    environment.forEach((name, value) -> variables.put(name, PADDING.trimFrom(value)));
    return this;
  }

  /** Sets index nodes, as {@code host:port} separated by commas. They tell of the others. */
  public ClientBuilder endpoints(String endpoints) {
    return environment(Map.of(ENDPOINTS, endpoints));
  }

  /** As {@link #endpoints}, but the client never uses another node. */
  public ClientBuilder fixedEndpoints(String endpoints) {
    return environment(Map.of(ENDPOINTS, endpoints, DISCOVERY, "false"));
  }

  public ClientBuilder token(String token) {
    return environment(Map.of(TOKEN, token));
  }

  /** Sets the store's bucket. A cluster that guards another one refuses every call. */
  public ClientBuilder bucket(String bucket) {
    return environment(Map.of(BUCKET, bucket));
  }

  /** Names the job of all calls. Nodes share their capacity among jobs, or else connections. */
  public ClientBuilder job(String name) {
    return environment(Map.of(JOB, name));
  }

  /** Enables TLS, and trusts the certificate authority in this PEM file. */
  public ClientBuilder caCertificate(Path file) {
    return environment(Map.of(CA_CERTIFICATE, file.toString()));
  }

  /** Sets how long a call retries on the index before it fails. */
  public ClientBuilder timeout(Duration timeout) {
    this.timeout = checkPositive("timeout", timeout);
    return this;
  }

  /** Sets how long a store request is retried. It should exceed the store's lag bound. */
  public ClientBuilder storeTimeout(Duration storeTimeout) {
    this.storeTimeout = checkPositive("storeTimeout", storeTimeout);
    return this;
  }

  /** Sets the part size of uploads. A stream buffers up to 4 parts, and a file has up to 10,000. */
  public ClientBuilder partSize(long byteCount) {
    checkArgument(
        byteCount >= ObjectStore.MIN_PART_BYTES && byteCount <= 1 << 30,
        "The part size must be from 5 MiB to 1 GiB, not %s bytes",
        byteCount);
    this.partSize = (int) byteCount;
    return this;
  }

  /** Sets the memory for cached listings, which save transfers and are never stale. 0 is off. */
  public ClientBuilder listingCacheSize(long byteCount) {
    checkArgument(byteCount >= 0, "The listing cache size must not be negative: %s", byteCount);
    this.listingCacheBytes = byteCount;
    return this;
  }

  public ClientBuilder scheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
    return this;
  }

  /** Replaces the default transport, along with the token and the certificate authority. */
  public ClientBuilder transport(RpcTransport transport) {
    this.transport = transport;
    return this;
  }

  /** Uses a store that clients may share. The client adds retries and does not close it. */
  public ClientBuilder store(ObjectStore store) {
    this.store = store;
    return this;
  }

  /**
   * Replaces the store's keys. {@code provider} may block, and is called every few seconds while
   * the store is in use. {@link CredentialsProviders#adapt} wraps a provider of the AWS SDK.
   */
  public ClientBuilder storeCredentials(Supplier<StoreCredentials> provider) {
    storeCredentials = provider;
    return environment(
        Map.of(
            S3Config.getVariable(S3Config.CREDENTIALS_PROVIDER.key()),
            provider.getClass().getName()));
  }

  /** Returns a new client, which connects on its first call. */
  public ListGuardClient build() {
    List<HostAndPort> endpoints = parseEndpoints(getRequired(ENDPOINTS));
    String discovery = Ascii.toLowerCase(variables.getOrDefault(DISCOVERY, "true"));
    checkArgument(
        discovery.matches("true|false"),
        "%s must be true or false, not '%s'",
        DISCOVERY,
        discovery);
    Scheduler clientScheduler = scheduler == null ? SharedScheduler.INSTANCE : scheduler;
    RpcTransport clientTransport = transport == null ? createTransport() : transport;
    StoreConnection storeConnection = createStoreConnection(clientScheduler);
    var sender =
        new RequestSender(
            clientScheduler, clientTransport, endpoints, discovery.equals("true"), timeout);
    String bucket = variables.getOrDefault(BUCKET, "");
    var job = new JobLabel(clientScheduler, variables.getOrDefault(JOB, ""));
    return new ListGuardClient(
        new RequestSender(sender, job.andThen(request -> request.setBucket(bucket))),
        storeConnection,
        new StoreVerifier(
            clientScheduler,
            storeConnection,
            variables.getOrDefault(S3Config.getVariable(S3Config.ENDPOINT.key()), "")),
        partSize,
        listingCacheBytes);
  }

  private RpcTransport createTransport() {
    String certificate = variables.getOrDefault(CA_CERTIFICATE, "");
    try {
      return new NettyTransport(
          EventLoops.getShared(),
          getRequired(TOKEN),
          certificate.isEmpty() ? null : Tls.createClientContext(Path.of(certificate)),
          NettyTransport.DEFAULT_HEARTBEAT_TIMEOUT);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot load the certificate in " + certificate, e);
    }
  }

  private StoreConnection createStoreConnection(Scheduler clientScheduler) {
    ObjectStore shared = store;
    Supplier<StoreCredentials> provider = storeCredentials;
    Map<String, String> environment = Map.copyOf(variables);
    String encryption =
        environment.getOrDefault(S3Config.getVariable(S3Config.ENCRYPTION.key()), "");
    String kmsKeyId = environment.getOrDefault(S3Config.getVariable(S3Config.KMS_KEY_ID.key()), "");
    return new StoreConnection(
        () -> shared != null ? shared : openStore(environment, provider),
        shared == null ? SharedStores::releaseStore : unused -> {},
        shared == null
            ? metadata -> metadata.withDefaultEncryption(encryption, kmsKeyId)
            : shared::addDefaultEncryption,
        provider instanceof CredentialsProviders.Loaded loaded ? loaded::close : () -> {},
        clientScheduler,
        storeTimeout);
  }

  private static ObjectStore openStore(
      Map<String, String> environment, @Nullable Supplier<StoreCredentials> provider) {
    try {
      return SharedStores.acquireStore(S3Config.fromEnvironment(environment), provider);
    } catch (IllegalArgumentException e) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "The client has no store: " + e.getMessage());
    }
  }

  private String getRequired(String name) {
    String value = variables.getOrDefault(name, "");
    checkArgument(!value.isEmpty(), "%s is not set; source the cluster's cluster.env", name);
    return value;
  }

  private static List<HostAndPort> parseEndpoints(String text) {
    List<HostAndPort> endpoints =
        Splitter.on(',').trimResults().splitToStream(text).map(HostAndPort::fromString).toList();
    checkArgument(
        endpoints.stream().allMatch(node -> node.hasPort() && !node.getHost().isEmpty()),
        "The endpoints must be host:port separated by commas, not '%s'",
        text);
    return endpoints;
  }

  private static Duration checkPositive(String name, Duration value) {
    checkArgument(value.compareTo(Duration.ZERO) > 0, "%s must be positive, not %s", name, value);
    return value;
  }
}
