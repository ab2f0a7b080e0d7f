package io.listguard.protocol.rpc;

import com.google.common.net.HostAndPort;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The TLS settings of a process. Invariant: only a loopback address may listen without TLS. */
public final class TlsSettings {
  public static final Setting<Optional<Path>> CERTIFICATE =
      declareFile(
          "tls.certificate",
          "PEM certificate chain for every port of this process. Required off loopback.");
  public static final Setting<Optional<Path>> PRIVATE_KEY =
      declareFile("tls.private-key", "PEM PKCS #8 key of that certificate.");
  public static final Setting<Optional<Path>> CA_CERTIFICATE =
      declareFile(
          "tls.ca-certificate",
          "PEM certificate of the CA that issued the index nodes' certificates. Turns on TLS for"
              + " connections to them.");

  public static final List<Setting<?>> ALL = List.of(CERTIFICATE, PRIVATE_KEY, CA_CERTIFICATE);

  private TlsSettings() {}

  private static Setting<Optional<Path>> declareFile(String key, String description) {
    return new Setting<>(key, ValueType.PATH.toOptional(), "", description);
  }

  /** Returns the context for a listener on {@code address}, or null for plain TCP. */
  public static @Nullable SslContext createServerContext(Settings settings, HostAndPort address)
      throws IOException {
    if (settings.get(CERTIFICATE).isEmpty()
        && InetAddress.getByName(address.getHost()).isLoopbackAddress()) {
      return null;
    }
    return Tls.createServerContext(
        requireFile(settings, CERTIFICATE, address), requireFile(settings, PRIVATE_KEY, address));
  }

  private static Path requireFile(
      Settings settings, Setting<Optional<Path>> setting, HostAndPort address) {
    return settings
        .get(setting)
        .orElseThrow(
            () -> settings.createError(setting, "missing; " + address + " must listen with TLS"));
  }

  /** Returns the context for connections to index nodes, or null for plain TCP. */
  public static @Nullable SslContext createClientContext(Settings settings) throws IOException {
    Optional<Path> file = settings.get(CA_CERTIFICATE);
    return file.isEmpty() ? null : Tls.createClientContext(file.get());
  }
}
