package interisland.node;

import interisland.base.health.Refusal;
import interisland.cluster.fence.FencePort;
import interisland.cluster.folder.DataFolder;
import interisland.node.admin.HealthWatch;
import interisland.node.config.GatewayConfig;
import interisland.node.gateway.Gateway;
import interisland.serve.dns.DnsTlsServer;
import interisland.serve.http.ApiServer;
import interisland.serve.http.ServerTls;
import interisland.serve.http.TrialHandshake;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The ports that share a gateway's certificate, if it has one: HTTP, and DNS over TLS. */
public final class TlsPorts implements AutoCloseable {
  /** The open ports, on which clients wait until they are served. */
  record Sockets(ServerSocketChannel http, @Nullable ServerSocket dns) {
    static Sockets listen(GatewayConfig config) throws IOException {
      return new Sockets(
          ApiServer.listen(config.http()),
          config.dnsTls().isEmpty() ? null : DnsTlsServer.listen(config.dnsTls().get()));
    }
  }

  private final ApiServer http;
  private final @Nullable DnsTlsServer dns;
  private final boolean hasCertificate;

  /** Starts to serve. It tries no handshake, as it has no earlier certificate to fall back on. */
  TlsPorts(
      Gateway gateway,
      GatewayConfig config,
      FencePort fencePort,
      Sockets sockets,
      HealthWatch health,
      Runnable checkClock,
      Path data)
      throws IOException, InterruptedException {
    Optional<SSLContext> tls = read(config);
    hasCertificate = tls.isPresent();
    ServerSocket dnsSocket = sockets.dns();
    dns =
        dnsSocket == null
            ? null
            : new DnsTlsServer(
                dnsSocket, config.workers(), gateway.answerer(), fencePort, tls.orElseThrow());
    http =
        Api.serve(
            gateway, config, sockets.http(), tls, health, checkClock, DataFolder.scratchIn(data));
  }

  /** Reads the certificate and key that a config names and tries them, or throws a refusal. */
  public static Optional<SSLContext> certificate(GatewayConfig config) {
    Optional<SSLContext> context = read(config);
    context.ifPresent(TrialHandshake::require);
    return context;
  }

  private static Optional<SSLContext> read(GatewayConfig config) {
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
