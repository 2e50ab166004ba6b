package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptCommandTest {
  @Test
  void aGatewayThatNamesNoListIsSentNone(@TempDir Path folder) throws IOException {
    List<String> posted = new CopyOnWriteArrayList<>();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          if (call.getRequestMethod().equals("POST")) {
            posted.add(call.getRequestURI().toString());
          }
          byte[] body = "{\"zones\": []}".getBytes(StandardCharsets.UTF_8);
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    gateway.start();
    try {
      String server = "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
      Path token = Files.writeString(folder.resolve("token"), "secret");

      assertThat(Main.run("adopt", "mars", server, "--token-file=" + token)).isZero();
      assertThat(posted).containsExactly("/v1/admin/adopt?island=mars");
    } finally {
      gateway.stop(0);
    }
  }
}
