package interisland.node;

import interisland.base.health.Refusal;
import interisland.cluster.fence.FencePort;
import interisland.node.admin.HealthWatch;
import interisland.node.config.GatewayConfig;
import interisland.node.gateway.Gateway;
import interisland.serve.dns.DnsTlsServer;
import interisland.serve.http.ApiServer;
import interisland.serve.http.ServerTls;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The ports that share a gateway's certificate, if it has one: HTTP, and DNS over TLS. */
public final class TlsPorts implements AutoCloseable {
  private final ApiServer http;
  private final @Nullable DnsTlsServer dns;
  private final boolean hasCertificate;

  /** Starts to serve. */
  TlsPorts(
      Gateway gateway,
      GatewayConfig config,
      FencePort fencePort,
      ServerSocketChannel httpSocket,
      HealthWatch health)
      throws IOException, InterruptedException {
    Optional<SSLContext> tls = certificate(config);
    hasCertificate = tls.isPresent();
    dns =
        config.dnsTls().isEmpty()
            ? null
            : new DnsTlsServer(
                config.dnsTls().get(),
                config.workers(),
                gateway.answerer(),
                fencePort,
                tls.orElseThrow());
    http = Api.serve(gateway, config, httpSocket, tls, health);
  }

  /** Reads the certificate and key that a config names, or throws a refusal. */
  public static Optional<SSLContext> certificate(GatewayConfig config) {
    GatewayConfig.Tls files = config.httpTls().orElse(null);
    try {
      return files == null
          ? Optional.empty()
          : Optional.of(ServerTls.load(files.certificate(), files.key()));
    } catch (IOException e) {
      throw Refusal.invalid("http_tls: cannot read " + e.getMessage());
    }
  }

  /** Gives new connections the config's certificate. After a refusal the last one stays. */
  void renew(GatewayConfig config) {
    SSLContext renewed = hasCertificate ? certificate(config).orElse(null) : null;
    if (renewed != null) {
      http.renew(renewed);
      if (dns != null) {
        dns.renew(renewed);
      }
    }
  }

  @Override
  public void close() throws IOException {
    http.close();
    if (dns != null) {
      dns.close();
    }
  }
}
