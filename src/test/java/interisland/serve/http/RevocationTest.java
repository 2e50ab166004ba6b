package interisland.serve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.dns.access.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that are under way when the operator edits who may do what. */
class RevocationTest {
  @TempDir Path folder;

  private static Access access(Grant... grants) {
    return new Access(
        List.of(grants).stream().map(grant -> new Token(LiveIsland.TOKEN, grant)).toList(),
        List.of(),
        Access.PRIVATE_NETWORKS);
  }

  private static String add(String host) {
    return "{\"zone\":\"mars\",\"add\":[\"" + host + ".mars. 60 IN A 192.0.2.2\"]}\n";
  }

  /** The reply to two updates whose call was all but over when this access came into force. */
  private String updateAcross(Access next) throws IOException {
    try (LiveIsland island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), island.server.address().getPort())) {
      byte[] body = (add("a") + add("b")).getBytes(UTF_8);
      String head =
          """
          POST /v1/updates HTTP/1.1\r
          Host: h\r
          Connection: close\r
          Expect: 100-continue\r
          Authorization: Bearer %s\r
          Content-Length: %d\r
          \r
          """
              .formatted(LiveIsland.TOKEN, body.length);
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
      socket.getOutputStream().write(body, 0, body.length - 2);
      island.access.use(next);
      socket.getOutputStream().write(body, body.length - 2, 2);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aRevokedTokenUpdatesNoMore() throws IOException {
    assertThat(updateAcross(access())).contains("HTTP/1.1 403", "\"applied\":0");
  }

  @Test
  void norDoesOneThatHasLostTheZone() throws IOException {
    Grant narrowed = new Grant("all", Set.of(Right.values()), List.of(ZonePattern.of("other.")));
    assertThat(updateAcross(access(narrowed))).contains("HTTP/1.1 403", "\"applied\":0");
  }

  @Test
  void anEditThatTakesNothingAwayEndsNoCall() throws IOException {
    assertThat(updateAcross(access(Grant.everything("renamed"))))
        .contains("HTTP/1.1 200", "\"applied\":2");
  }

  @Test
  void aDownloadIsCutOffAndDoesNotPassForWhole() throws Exception {
    Access access = access(Grant.everything("all"));
    CompletableFuture<Boolean> revoked = new CompletableFuture<>();
    Router.Handler download =
        call -> {
          call.grant().require(Right.ADMIN);
          try (OutputStream out = call.stream("text/plain")) {
            out.write(1);
            out.flush();
            revoked.join();
            out.write(2);
          }
        };
    try (ApiServer server =
            new ApiServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                access,
                List.of(router -> router.get("/backup", download)));
        HttpClient client = HttpClient.newHttpClient();
        InputStream in =
            client
                .send(
                    HttpRequest.newBuilder(
                            URI.create(
                                "http://127.0.0.1:" + server.address().getPort() + "/backup"))
                        .header("Authorization", "Bearer " + LiveIsland.TOKEN)
                        .build(),
                    HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
      assertThat(in.read()).isEqualTo(1);
      access.use(access());
      revoked.complete(true);
      assertThatThrownBy(in::read).isInstanceOf(IOException.class);
    }
  }
}
