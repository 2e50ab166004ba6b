package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Formats;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Token;
import interisland.node.admin.DirectoryRoutes;
import interisland.node.gateway.Gateway;
import interisland.serve.http.ApiServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AcceptClocksTest {
  private static final String TOKEN = "a-token-for-every-zone";

  /** The world stands still during the call, so an order that reached the log would never end. */
  @Test
  void anIslandInFormat1RefusesTheOrder() throws Exception {
    World world = new World(WorldTest.byRelay(1, true), 1).start();
    Gateway gateway = WorldTest.first(world, "earth").gateway();
    Formats.lower(gateway.island().state(), 1);
    var access =
        new Access(List.of(new Token(TOKEN, Grant.everything("all"))), List.of(), List.of());
    var local = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var routes = new DirectoryRoutes(gateway.island(), gateway.fence());
    try (var server = new ApiServer(local, Optional.empty(), access, List.of(routes));
        var client = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(
                  URI.create(
                      "http://127.0.0.1:" + server.address().getPort() + "/v1/admin/clocks/accept"))
              .header("Authorization", "Bearer " + TOKEN)
              .timeout(Duration.ofSeconds(60))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      var reply = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(reply.statusCode()).isEqualTo(409);
      assertThat(reply.body()).contains("first upgrade every gateway");
    }
  }
}
