package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupCommandTest {
  @ParameterizedTest
  @CsvSource({"ok, 0", "nxdomain, 0", "pending, 3", "refused, 1"})
  void theExitStatusTellsHowATicketStands(String status, int exit) throws IOException {
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/v1/tickets",
        call -> {
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write("{\"status\": \"%s\"}".formatted(status).getBytes(UTF_8));
          call.close();
        });
    gateway.start();
    try {
      String server = "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
      assertThat(Main.run("lookup", "--ticket=t", server)).isEqualTo(exit);
    } finally {
      gateway.stop(0);
    }
  }
}
