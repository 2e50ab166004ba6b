package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptCommandTest {
  private final List<String> posted = new CopyOnWriteArrayList<>();

  @Test
  void aGatewayThatNamesNoListIsSentNone(@TempDir Path folder) throws IOException {
    var _ = adopt(folder, "{\"zones\": []}");

    assertThat(posted).containsExactly("/v1/admin/adopt?island=mars");
  }

  @Test
  void norIsItSaidToKeepACopy(@TempDir Path folder) throws IOException {
    String zones = "\"zones\": [{\"zone\": \"mars.\", \"whole\": true, \"removed\": true}]";

    assertThat(adopt(folder, "{" + zones + "}", "--accept-loss"))
        .contains("zone export")
        .doesNotContain("keeps a copy");
    assertThat(adopt(folder, "{\"listed\": \"1\", " + zones + "}", "--accept-loss"))
        .contains("keeps a copy");
  }

  /** Gives the command's notes, at a gateway that reports this loss. */
  private String adopt(Path folder, String loss, String... options) throws IOException {
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          if (call.getRequestMethod().equals("POST")) {
            posted.add(call.getRequestURI().toString());
          }
          byte[] body = loss.getBytes(StandardCharsets.UTF_8);
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    gateway.start();
    PrintStream usual = System.err;
    var notes = new ByteArrayOutputStream();
    System.setErr(new PrintStream(notes, true, StandardCharsets.UTF_8));
    try {
      String server = "--server=http://127.0.0.1:" + gateway.getAddress().getPort();
      Path token = Files.writeString(folder.resolve("token"), "secret");

      Stream<String> words = Stream.of("adopt", "mars", server, "--token-file=" + token);
      assertThat(Main.run(Stream.concat(words, Stream.of(options)).toArray(String[]::new)))
          .isZero();
      return notes.toString(StandardCharsets.UTF_8);
    } finally {
      System.setErr(usual);
      gateway.stop(0);
    }
  }
}
