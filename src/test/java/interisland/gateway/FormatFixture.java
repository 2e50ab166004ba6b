package interisland.gateway;

import static interisland.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.client.ApiClient;
import interisland.lab.RunningLab;
import interisland.store.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Makes the data folder and the backup that {@link StoredFormatsTest} opens, on a lab with
 * throw-away keys. Run {@code bin/regenerate-formats} only when a format was meant to change.
 */
@EnabledIfSystemProperty(named = "regenerate", matches = "formats")
class FormatFixture {
  static final Path FILE = Path.of("src/test/resources/formats.zip");

  @Test
  void generate() throws Exception {
    String scenario =
        """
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
        """;
    try (RunningLab lab =
        RunningLab.up(
            "formats", scenario + RunningLab.contact("earth", "tharsis", 0, 86400, 0.01))) {
      ApiClient tharsis = lab.endpoints().client("tharsis");
      add(lab.endpoints().client("earth"), "earth.", "pushed");
      eventually(() -> assertThat(status(tharsis, "pushed.earth.")).isEqualTo("ok"));
      eventually(() -> assertThat(status(tharsis, "films.library.earth.")).isEqualTo("ok"));
      lab.lab().setLinkDown("earth", "tharsis", true);
      Path backup = lab.lab().folder().resolve("backup");
      for (String where : List.of("checkpoint", "log")) {
        add(tharsis, "tharsis.", where);
        assertThat(status(tharsis, where + ".library.earth.")).isEqualTo("pending");
        int requests = where.equals("log") ? 3 : 2;
        eventually(
            () ->
                assertThat(tharsis.get("/v1/status").body().path("requests_sent").asInt())
                    .isEqualTo(requests));
        if (where.equals("checkpoint")) {
          lab.command("backup", backup, "--island=tharsis").ok();
        }
      }
      lab.lab().kill("tharsis-1");

      Path data = Path.of(lab.endpoints().node("tharsis-1").data());
      Folders.list(data.resolve("log")).stream()
          .filter(file -> file.getFileName().toString().matches("LOG.*|OPTIONS.*"))
          .forEach(Folders::delete);
      Folders.create(requireNonNull(FILE.getParent()));
      Files.deleteIfExists(FILE);
      try (FileSystem zip = FileSystems.newFileSystem(FILE, Map.of("create", "true"))) {
        Folders.copy(data.resolve("log"), zip.getPath("data/log"));
        Folders.copy(data.resolve("checkpoints"), zip.getPath("data/checkpoints"));
        Files.copy(backup, zip.getPath("backup"));
      }
    }
  }

  private static void add(ApiClient island, String zone, String label) throws IOException {
    String line = "{\"zone\":\"%s\",\"add\":[\"%s.%1$s 60 IN A 10.9.9.9\"]}".formatted(zone, label);
    island.post("/v1/updates", line.getBytes(UTF_8));
  }

  private static String status(ApiClient island, String name) throws IOException {
    return island.get("/v1/lookup?type=A&name=" + name).body().path("status").asString();
  }
}
