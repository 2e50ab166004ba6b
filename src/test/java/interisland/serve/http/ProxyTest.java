package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Token;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that a proxy on the node's own machine passes on. */
class ProxyTest {
  private static final String TOKEN = "a-token-for-every-zone";

  @ParameterizedTest
  @ValueSource(strings = {"Forwarded", "x-forwarded-for", "X-Real-IP"})
  void aClientBehindOneIsAnOperatorOnlyWithAToken(String header) throws IOException {
    try (ApiServer server = server()) {
      var local =
          new ApiClient(List.of(URI.create("http://127.0.0.1:" + server.address().getPort())));
      ApiClient proxied = local.withHeader(header, "192.0.2.1");

      assertThat(local.get("/who").body().asBoolean()).isTrue();
      assertThat(proxied.get("/who").body().asBoolean()).isFalse();
      assertThat(proxied.withToken(TOKEN).get("/who").body().asBoolean()).isTrue();
    }
  }

  @Test
  void soIsOneBehindAPlainNginx() throws IOException {
    assertThat(reply("HTTP/1.0")).endsWith("false");
  }

  @Test
  @KnownBug("silent-proxy")
  void soIsOneBehindAProxyThatLeavesNoTrace() throws IOException {
    assertThat(reply("HTTP/1.1")).as("silent-proxy").endsWith("false");
  }

  private static String reply(String version) throws IOException {
    try (ApiServer server = server();
        Socket proxy = new Socket(InetAddress.getLoopbackAddress(), server.address().getPort())) {
      String head = "GET /who " + version + "\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
      proxy.getOutputStream().write(head.getBytes(UTF_8));
      return new String(proxy.getInputStream().readAllBytes(), UTF_8).strip();
    }
  }

  private static ApiServer server() throws IOException {
    var access =
        new Access(List.of(new Token(TOKEN, Grant.everything("all"))), List.of(), List.of());
    RouteGroup routes = router -> router.get("/who", call -> call.json(200, call.isOperator()));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new ApiServer(address, Optional.empty(), access, List.of(routes));
  }
}
