package io.listguard.protocol.rpc;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** TLS 1.3 contexts from PEM files. Certificates identify servers, and tokens identify callers. */
public final class Tls {
  private static final String PROTOCOL = "TLSv1.3";

  private Tls() {}

  /** Trusts servers whose certificate names their host and chains to {@code caCertificateFile}. */
  public static SslContext createClientContext(Path caCertificateFile) throws IOException {
    return configureClient(caCertificateFile).build();
  }

  /** Returns the same for the JDK's HTTP clients. */
  public static SSLContext createJdkClientContext(Path caCertificateFile) throws IOException {
    SslContext context = configureClient(caCertificateFile).sslProvider(SslProvider.JDK).build();
    return ((JdkSslContext) context).context();
  }

  private static SslContextBuilder configureClient(Path caCertificateFile) {
    return SslContextBuilder.forClient()
        .protocols(PROTOCOL)
        .trustManager(caCertificateFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS");
  }

  /** Creates a server's context. The key is in PKCS #8 form. */
  public static SslContext createServerContext(Path certificateFile, Path privateKeyFile)
      throws IOException {
    return SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
        .protocols(PROTOCOL)
        .build();
  }
}
