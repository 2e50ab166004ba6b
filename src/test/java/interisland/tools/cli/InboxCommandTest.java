package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class InboxCommandTest {
  private static final String REFUSED =
      """
      {"epoch": 1, "answers": [{"seq": 1, "name": "a.example.", "type": "MX", "status": "refused"}]}
      """;

  /** The gateway forbids the second page, which ends the command. */
  @Test
  void aPageThatBringsNoAnswerIsFollowedByAPause() throws IOException {
    List<Long> readNanos = new CopyOnWriteArrayList<>();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/v1/inbox",
        call -> {
          readNanos.add(System.nanoTime());
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(readNanos.size() == 1 ? 200 : 403, 0);
          call.getResponseBody().write(REFUSED.getBytes(UTF_8));
          call.close();
        });
    gateway.start();
    try {
      String server = "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
      assertThat(Main.run("inbox", "--follow", "--exec=true", server)).isOne();
    } finally {
      gateway.stop(0);
    }

    assertThat(readNanos).hasSize(2);
    assertThat(Duration.ofNanos(readNanos.getLast() - readNanos.getFirst()))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(10));
  }
}
