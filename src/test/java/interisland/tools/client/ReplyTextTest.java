package interisland.tools.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.access.Access;
import interisland.serve.http.ApiServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReplyTextTest {
  @Test
  void noTextOfAReplyCanStartALineOfACommandsOutput() throws IOException {
    try (ApiServer server =
        new ApiServer(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            Optional.empty(),
            new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS),
            List.of(
                router ->
                    router
                        .get(
                            "/deep",
                            call -> call.json(200, Map.of("all", List.of(Map.of("why", "a\nb")))))
                        .get("/bad", call -> call.json(400, Map.of("error", "a\nb")))))) {
      var client =
          new ApiClient(List.of(URI.create("http://127.0.0.1:" + server.address().getPort())));
      assertThat(client.get("/deep").body().at("/all/0/why").asString()).isEqualTo("a\\u000ab");
      assertThatThrownBy(() -> client.get("/bad")).hasMessageStartingWith("a\\u000ab");
    }
  }
}
