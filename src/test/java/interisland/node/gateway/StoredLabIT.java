package interisland.node.gateway;

import static interisland.node.gateway.FormatFixture.inbox;
import static interisland.node.gateway.FormatFixture.lookUp;
import static interisland.node.gateway.FormatFixture.status;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import interisland.node.gateway.FormatFixture.Promised;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Today's processes carry on from the folders of an earlier build's gateways and relay. */
class StoredLabIT {
  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#labs")
  void zonesTicketsAndPacketsInCustodyCarryOn(Path sample, @TempDir Path stored) throws Exception {
    Samples.unpack(sample, stored);
    Promised promised =
        Json.MAPPER.readValue(Files.readString(stored.resolve("promised.json")), Promised.class);
    try (RunningLab lab = RunningLab.up("stored", FormatFixture.SCENARIO)) {
      swapIn(lab, stored, promised);
      ApiClient tharsis = lab.endpoints().client("tharsis");
      ApiClient earth = lab.endpoints().client("earth");

      lab.restart("tharsis-1");
      for (String name : List.of("log.tharsis.", "pushed.earth.", "films.library.earth.")) {
        assertThat(status(tharsis, name)).as(name).isEqualTo("ok");
      }
      assertThat(inbox(tharsis)).isEqualTo(promised.answered());
      assertTickets(tharsis, promised.answered(), "ok");
      assertTickets(tharsis, promised.pending(), "pending");
      assertThat(List.of("checkpoint", "log"))
          .map(label -> lookUp(tharsis, label + ".library.earth.").path("ticket").asString())
          .isEqualTo(promised.pending());
      lab.lab().kill("tharsis-1");

      // Only the relay can bring this.
      lab.restart("earth-1");
      assertThat(status(earth, "log.tharsis.")).isEqualTo("nxdomain");
      lab.command("lab", "start", "orbiter").ok();
      eventually(() -> assertThat(status(earth, "log.tharsis.")).isEqualTo("ok"));

      lab.restart("tharsis-1");
      eventually(() -> assertThat(inbox(tharsis)).containsAll(promised.pending()));
      assertThat(inbox(tharsis)).startsWith(promised.answered().getFirst()).hasSize(3);
      assertTickets(tharsis, promised.pending(), "nxdomain");
      assertThat(tharsis.get("/v1/status").body().path("requests_sent").asInt()).isEqualTo(3);
    }
  }

  private static void assertTickets(ApiClient island, List<String> ids, String status) {
    assertThat(ids)
        .map(id -> island.get("/v1/tickets/" + id).body().path("status").asString())
        .containsOnly(status);
  }

  /** Leaves the lab its ports, and gives it the sample's data, keys and time. */
  private static void swapIn(RunningLab lab, Path stored, Promised promised) throws IOException {
    lab.lab().down();
    Path folder = lab.lab().folder();
    for (String shared : FormatFixture.SHARED_FILES) {
      Files.write(folder.resolve(shared), Files.readAllBytes(stored.resolve(shared)));
    }
    LabClock.create(folder.resolve("lab.shared/clock"), promised.startMs(), 1)
        .skipTo(promised.endMs() + 1000);
    FormatFixture.DATA.forEach(
        (process, kept) -> {
          Path data = folder.resolve(process).resolve("data");
          Folders.delete(data);
          Folders.copy(stored.resolve(kept), data);
        });
    // A lone gateway never calls its own address, and still listens on the lab's.
    for (var member : promised.members().entrySet()) {
      Path config = folder.resolve(member.getKey()).resolve("node.toml");
      String entry = "%s = \"%s\"".formatted(member.getKey(), member.getValue());
      Files.writeString(
          config, Files.readString(config).replaceAll("(?m)^" + member.getKey() + " = .*", entry));
      Shell.interisland("vouch", config).ok();
    }
    lab.command("lab", "start", "emulator").ok();
  }
}
