package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import interisland.serve.http.StatusRoutes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeCommandTest {
  private static final int SILENT_CALLS = 12;
  private static final int CALLS_BEFORE_SWITCH = 18;

  @ParameterizedTest
  @ValueSource(strings = {StatusRoutes.AWAITS_FORMAT, StatusRoutes.RUNS_FORMAT})
  void aGatewayThatRestartsForItsSwitchIsAwaited(String header, @TempDir Path folder)
      throws IOException {
    var calls = new AtomicInteger();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          int number = calls.incrementAndGet();
          if (number > SILENT_CALLS) {
            boolean switched = number > CALLS_BEFORE_SWITCH;
            if (!switched) {
              call.getResponseHeaders().add(header, "6");
            }
            byte[] body =
                "{\"island\": \"earth\", \"switched\": true, \"cluster\": {\"format\": %d}}"
                    .formatted(switched ? 6 : 5)
                    .getBytes(StandardCharsets.UTF_8);
            call.getResponseHeaders().add("Content-Type", "application/json");
            call.sendResponseHeaders(200, body.length);
            call.getResponseBody().write(body);
          }
          call.close();
        });
    gateway.start();
    try {
      String server = "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
      Path token = Files.writeString(folder.resolve("token"), "secret");

      assertThat(Main.run("upgrade", server, "--token-file=" + token)).isZero();
      assertThat(calls).hasValueGreaterThan(CALLS_BEFORE_SWITCH);
    } finally {
      gateway.stop(0);
    }
  }
}
