package interisland.node;

import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.node.admin.DiagnosisRoutes;
import interisland.node.admin.DirectoryRoutes;
import interisland.node.admin.FeedRoutes;
import interisland.node.admin.HealthWatch;
import interisland.node.admin.LinkRoutes;
import interisland.node.admin.NameRoutes;
import interisland.node.admin.OutsideRoutes;
import interisland.node.admin.RecordedOrders;
import interisland.node.admin.ResumeRoutes;
import interisland.node.admin.UpstreamRoutes;
import interisland.node.admin.ZoneRoutes;
import interisland.node.config.GatewayConfig;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Island;
import interisland.node.recovery.RecoveryRoutes;
import interisland.serve.http.ApiServer;
import interisland.serve.http.ContactRoutes;
import interisland.serve.http.DnsQueryRoutes;
import interisland.serve.http.LookupRoutes;
import interisland.serve.http.PageRoutes;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Stamps;
import interisland.serve.http.StatusRoutes;
import interisland.serve.http.UpdateRoutes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** Puts a gateway's groups of HTTP routes together. */
final class Api {
  /** For a gateway whose peers answer its lookups, and which is about to have a view. */
  private static final int RETURN_WAITS = 200;

  private static final int WAITS = 75;
  private static final int WAIT_MS = 20;

  private Api() {}

  /** Starting the server takes CPU from the first DNS answer, so callers wait a little for that. */
  static ApiServer serve(
      Gateway gateway,
      GatewayConfig config,
      ServerSocketChannel socket,
      Optional<SSLContext> tls,
      HealthWatch health,
      Runnable checkClock,
      Path scratch)
      throws IOException, InterruptedException {
    for (int waits = 0;
        waits < (gateway.fence().mayPass() ? RETURN_WAITS : WAITS) && !gateway.fence().mayAnswer();
        waits++) {
      Thread.sleep(WAIT_MS);
    }
    Thread.sleep(WAIT_MS);
    return new ApiServer(
        socket,
        tls,
        config.access(),
        groups(
            gateway, config.access(), health, config.hidden(), config.peer(), checkClock, scratch));
  }

  static List<RouteGroup> groups(
      Gateway gateway,
      Access access,
      HealthWatch health,
      List<ZonePattern> hidden,
      InetSocketAddress peer,
      Runnable checkClock,
      Path scratch) {
    Stamps stamps = new Stamps(gateway.island().state(), gateway.island().updates().lastChanges());
    return List.of(
        stamps,
        new UpdateRoutes(gateway.updater(), gateway.pauses(), stamps, scratch),
        new RecordedOrders(
            gateway.island(),
            gateway.fence(),
            stamps,
            gateway.identity().self().name(),
            routes(gateway, access, health, hidden, peer, checkClock)));
  }

  private static List<RouteGroup> routes(
      Gateway gateway,
      Access access,
      HealthWatch health,
      List<ZonePattern> hidden,
      InetSocketAddress peer,
      Runnable checkClock) {
    Island island = gateway.island();
    return List.of(
        new LookupRoutes(
            island.state(),
            gateway.fence(),
            gateway.desk(),
            gateway.counter(),
            island.partials().usage()),
        new DirectoryRoutes(island, gateway.fence()),
        new FeedRoutes(island, gateway.fence()),
        new LinkRoutes(island, gateway.fence()),
        new ResumeRoutes(island, gateway.fence(), hidden, checkClock),
        new ZoneRoutes(island, gateway.fence()),
        new UpstreamRoutes(island, gateway.fence(), access, gateway.refresher()),
        new NameRoutes(island, gateway.fence()),
        new DiagnosisRoutes(island, gateway.fence(), health),
        new OutsideRoutes(island, gateway.fence()),
        new DnsQueryRoutes(gateway.answerer()),
        new ContactRoutes(island.state(), island.directory()),
        new PageRoutes(),
        new RecoveryRoutes(gateway, peer),
        new StatusRoutes(
            gateway.identity().self().name(),
            island.state(),
            gateway.fence(),
            island.tickets(),
            island.partials(),
            new NodeReport(gateway, health)));
  }
}
