package io.listguard.gateway;

import com.google.common.net.HostAndPort;
import io.listguard.client.ClientBuilder;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Settings;
import io.listguard.common.SystemScheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.objectstore.s3.StoreCredentials;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.s3api.S3Server;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** A stateless process that serves the guarded namespace over the S3 protocol. */
public final class Gateway {
  private Gateway() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Settings settings = Settings.loadFromArguments(arguments, GatewaySettings.ALL);
    S3Config config = S3Config.fromSettings(settings);
    var scheduler = new SystemScheduler("gateway", Runtime.getRuntime().availableProcessors());
    ObjectStore store = new S3ObjectStore(config);
    ClientBuilder builder =
        ListGuardClient.builder()
            .endpoints(settings.get(GatewaySettings.ENDPOINTS))
            .token(settings.get(GatewaySettings.TOKEN))
            .scheduler(scheduler)
            .store(store);
    settings.get(TlsSettings.CA_CERTIFICATE).ifPresent(builder::caCertificate);
    var bucket =
        new GatewayBucket(
            builder.build(),
            new RetryingObjectStore(store, scheduler, Duration.ofSeconds(30)),
            scheduler,
            new BufferBudget(settings.get(GatewaySettings.BUFFER_LIMIT)),
            config.region(),
            settings.get(GatewaySettings.BUCKET_OWNER));
    HostAndPort address = settings.get(GatewaySettings.ADDRESS);
    StoreCredentials keyPair = GatewaySettings.getClientCredentials(settings);
    var account = new S3Server.Account(config.bucket(), keyPair.accessKey(), keyPair.secretKey());
    var server =
        new S3Server(
            EventLoops.getShared(),
            address,
            TlsSettings.createServerContext(settings, address),
            account,
            bucket);
    LoggerFactory.getLogger(Gateway.class)
        .info("Serving bucket {} on port {}", account, server.getPort());
    Thread.currentThread().join();
  }
}
