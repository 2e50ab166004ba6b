package interisland.node.gateway;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints.Node;
import interisland.tools.lab.RunningLab;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import tools.jackson.databind.JsonNode;

/**
 * Adds a sample for {@link StoredFormatsTest} and {@link StoredLabIT}: a lab with throw-away keys,
 * killed while Earth is cut off. Run it by {@code bin/regenerate-formats}.
 */
@EnabledIfSystemProperty(named = "sample", matches = ".+")
class FormatFixture {
  /**
   * What the lab had told its clients.
   *
   * @param answered the IDs in the inbox of 127.0.0.1
   * @param members each gateway's address in its island's log
   */
  record Promised(
      long startMs,
      long endMs,
      List<String> answered,
      List<String> pending,
      Map<String, String> members) {}

  static final String SCENARIO =
      """
      relays = ["orbiter"]
      [islands.earth]
      nodes = 1
      suffixes = ["earth."]
      zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
      replicate = ["tharsis."]
      [islands.tharsis]
      nodes = 1
      suffixes = ["tharsis."]
      zones = ["ZONES/tharsis.zone"]
      replicate = ["earth."]
      """
          + RunningLab.contact("earth", "orbiter", 0, 86400, 0.01)
          + RunningLab.contact("tharsis", "orbiter", 0, 86400, 0.01);

  /** Each process's data folder in a sample. */
  static final Map<String, String> DATA =
      Map.of("tharsis-1", "data", "earth-1", "earth", "orbiter", "orbiter");

  static final List<String> SHARED_FILES =
      List.of(
          "lab.shared/federation.toml",
          "lab.shared/earth.secrets.toml",
          "lab.shared/tharsis.secrets.toml",
          "lab.shared/orbiter.secrets.toml");

  @Test
  void generate() throws Exception {
    Path file = Samples.FOLDER.resolve("formats-" + System.getProperty("sample") + ".zip");
    assertThat(file).doesNotExist();
    try (RunningLab lab = RunningLab.up("formats", SCENARIO)) {
      Promised promised = play(lab);
      for (String process : List.of("tharsis-1", "orbiter", "earth-1")) {
        lab.lab().kill(process);
      }
      try (FileSystem zip = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
        Path folder = lab.lab().folder();
        for (var data : DATA.entrySet()) {
          keep(folder.resolve(data.getKey()).resolve("data"), zip.getPath(data.getValue()));
        }
        Files.createDirectory(zip.getPath("lab.shared"));
        for (String shared : SHARED_FILES) {
          Files.copy(folder.resolve(shared), zip.getPath(shared));
        }
        Files.copy(folder.resolve("backup"), zip.getPath("backup"));
        Files.write(zip.getPath("promised.json"), Json.MAPPER.writeValueAsBytes(promised));
      }
    }
  }

  private static Promised play(RunningLab lab) throws IOException {
    ApiClient tharsis = lab.endpoints().client("tharsis");
    add(lab.endpoints().client("earth"), "earth.", "pushed");
    eventually(() -> assertThat(status(tharsis, "pushed.earth.")).isEqualTo("ok"));
    String answered = lookUp(tharsis, "films.library.earth.").path("ticket").asString();
    eventually(() -> assertThat(inbox(tharsis)).containsExactly(answered));
    lab.lab().setLinkDown("earth", "orbiter", true);
    List<String> pending = new ArrayList<>();
    for (String where : List.of("checkpoint", "log")) {
      add(tharsis, "tharsis.", where);
      pending.add(lookUp(tharsis, where + ".library.earth.").path("ticket").asString());
      eventually(
          () ->
              assertThat(tharsis.get("/v1/status").body().path("requests_sent").asInt())
                  .isEqualTo(pending.size() + 1));
      if (where.equals("checkpoint")) {
        lab.command("backup", lab.lab().folder().resolve("backup"), "--island=tharsis").ok();
      }
    }
    // StoredLabIT fails for a sample whose messages had not all reached the relay by now.
    long handedOver = lab.lab().clock().now() + 5000;
    eventually(() -> assertThat(lab.lab().clock().now()).isGreaterThan(handedOver));
    return new Promised(
        lab.lab().clock().startMs(),
        lab.lab().clock().now(),
        List.of(answered),
        pending,
        lab.endpoints().nodes().stream().collect(toMap(Node::name, Node::peer)));
  }

  private static void keep(Path data, Path into) throws IOException {
    Folders.delete(data.resolve("scratch"));
    try (Stream<Path> files = Files.walk(data)) {
      files
          .filter(file -> file.getFileName().toString().matches("LOG.*|OPTIONS.*"))
          .toList()
          .forEach(Folders::delete);
    }
    Folders.copy(data, into);
  }

  private static void add(ApiClient island, String zone, String label) throws IOException {
    String line = "{\"zone\":\"%s\",\"add\":[\"%s.%1$s 60 IN A 10.9.9.9\"]}".formatted(zone, label);
    island.post("/v1/updates", line.getBytes(UTF_8));
  }

  static JsonNode lookUp(ApiClient island, String name) throws IOException {
    return island.get("/v1/lookup?type=A&name=" + name).body();
  }

  static String status(ApiClient island, String name) throws IOException {
    return lookUp(island, name).path("status").asString();
  }

  static List<String> inbox(ApiClient island) throws IOException {
    List<String> all = new ArrayList<>();
    JsonNode page;
    do {
      page = island.get("/v1/inbox?after=" + all.size()).body().path("answers");
    } while (all.addAll(page.findValuesAsString("ticket")));
    return all;
  }
}
