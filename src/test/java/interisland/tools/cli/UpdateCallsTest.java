package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.access.Access;
import interisland.serve.http.ApiServer;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Stamps;
import interisland.tools.client.ApiClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A stand-in gateway says that each call but the last was overtaken. */
class UpdateCallsTest {
  private static final byte[] FILE =
      "{\"é\":\n1}\n\n{\"b\":[2]} {\"c\":3}\n{\"d\":4}\n".getBytes(UTF_8);

  private final List<String> bodies = new CopyOnWriteArrayList<>();

  @Test
  void onlyTheTransactionsThatWereNotSavedAreSentAgain() throws IOException {
    JsonNode result = send(200, 2, 0, 1, 1);

    assertThat(result.path("applied").asInt()).isEqualTo(4);
    assertThat(bodies.subList(1, 4))
        .containsExactly(" {\"c\":3}\n{\"d\":4}\n", " {\"c\":3}\n{\"d\":4}\n", "\n{\"d\":4}\n");
  }

  @Test
  void aLaterRefusalNamesTheFilesOwnLine() {
    assertThatThrownBy(() -> send(400, 3, 0)).hasMessageContaining("line 5: bad (3 saved before");
  }

  @Test
  void aFileThatWasReplacedIsNotReadAgain(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("edits"), FILE);
    UpdateCalls.Again again = UpdateCalls.whileUnchanged(file);
    try (InputStream same = again.open()) {
      assertThat(same).hasBinaryContent(FILE);
    }

    Files.move(
        Files.write(folder.resolve("next"), FILE), file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(again.open()).isNull();
  }

  private JsonNode send(int lastStatus, int... saved) throws IOException {
    RouteGroup gateway =
        router ->
            router.post(
                "/v1/updates",
                call -> {
                  int applied = saved[bodies.size()];
                  bodies.add(new String(call.bytes(1000), UTF_8));
                  boolean last = bodies.size() == saved.length;
                  if (!last) {
                    call.setHeader(Stamps.OVERTAKEN, "true");
                  }
                  String error = "line 2: bad (" + applied + " saved before it)";
                  call.json(
                      last ? lastStatus : 409,
                      Map.of("applied", applied, "line", 2, "error", error));
                });
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var access = new Access(List.of(), List.of(), List.of());
    try (ApiServer server = new ApiServer(address, Optional.empty(), access, List.of(gateway))) {
      URI url = URI.create("http://127.0.0.1:" + server.address().getPort());
      return new UpdateCalls(new ApiClient(List.of(url)))
          .send(out -> out.write(FILE), () -> new ByteArrayInputStream(FILE), 0);
    }
  }
}
