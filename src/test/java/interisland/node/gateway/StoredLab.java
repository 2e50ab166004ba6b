package interisland.node.gateway;

import static interisland.node.gateway.FormatFixture.inbox;
import static interisland.node.gateway.FormatFixture.lookUp;
import static interisland.node.gateway.FormatFixture.status;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.log.Member;
import interisland.node.convert.LastRelease;
import interisland.node.gateway.FormatFixture.Promised;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A lab that has a sample's data, keys and time, on ports of its own. Only its emulator runs. */
record StoredLab(RunningLab lab, Promised promised) implements AutoCloseable {
  static StoredLab of(Path sample, String name, Path stored) throws IOException {
    Samples.unpack(sample, stored);
    Promised promised =
        Json.MAPPER.readValue(Files.readString(stored.resolve("promised.json")), Promised.class);
    RunningLab lab = stopped(name, stored);
    Path folder = lab.lab().folder();
    for (String shared : FormatFixture.SHARED_FILES) {
      String token = "secret = \"" + lab.endpoints().token() + "\"";
      Files.writeString(
          folder.resolve(shared),
          Files.readString(stored.resolve(shared)).replaceAll("(?m)^secret = .*", token));
    }
    LabClock.create(folder.resolve("lab.shared/clock"), promised.startMs(), 1)
        .skipTo(promised.endMs() + 1000);
    for (var data : FormatFixture.DATA.entrySet()) {
      swapIn(lab, data.getKey(), stored.resolve(data.getValue()));
    }
    lab.command("lab", "start", "emulator").ok();
    return new StoredLab(lab, promised);
  }

  /** A lab of the samples' scenario, with the configs of the program that runs this one. */
  static RunningLab stopped(String name, Path stored) throws IOException {
    Release.LAST.require();
    Release.LAST_OF_5.require();
    Release.LAST_OF_6.require();
    Release.LAST_OF_7.require();
    RunningLab lab =
        LastRelease.owns(stored.resolve("data"))
            ? RunningLab.upUnswitched(name, FormatFixture.SCENARIO)
            : RunningLab.up(name, FormatFixture.SCENARIO);
    lab.lab().down();
    return lab;
  }

  /** Gives a stopped process a copy of a stored data folder. */
  static void swapIn(RunningLab lab, String process, Path kept) throws IOException {
    Path data = lab.lab().folder().resolve(process).resolve("data");
    Folders.delete(data);
    Folders.copy(kept, data);
    for (Path checkpoint : Folders.list(data.resolve("checkpoints")).stream().limit(1).toList()) {
      // A lone gateway never calls its own address, and still listens on the lab's.
      Member member = Checkpoint.read(checkpoint).manifest().mark().voters().getFirst();
      Path config = data.resolveSibling("node.toml");
      String entry = "%s = \"%s\"".formatted(process, member.address());
      Files.writeString(
          config, Files.readString(config).replaceAll("(?m)^" + process + " = .*", entry));
      Shell.interisland("vouch", config).ok();
    }
  }

  ApiClient client(String island) throws IOException {
    return lab.endpoints().client(island);
  }

  /** Tharsis has all that it had acknowledged or shown. */
  void checkPromises() throws IOException {
    ApiClient tharsis = client("tharsis");
    checkNames();
    assertThat(inbox(tharsis)).isEqualTo(promised.answered());
    assertTickets(promised.pending(), "pending");
    assertThat(List.of("checkpoint", "log"))
        .map(label -> lookUp(tharsis, label + ".library.earth.").path("ticket").asString())
        .isEqualTo(promised.pending());
  }

  /** The tickets that were pending are answered, once each. */
  void awaitAnswers() throws IOException {
    ApiClient tharsis = client("tharsis");
    eventually(() -> assertThat(inbox(tharsis)).containsAll(promised.pending()));
    assertThat(inbox(tharsis)).startsWith(promised.answered().getFirst()).hasSize(3);
    assertTickets(promised.pending(), "nxdomain");
    checkNames();
  }

  private void checkNames() throws IOException {
    for (String name : List.of("log.tharsis.", "pushed.earth.", "films.library.earth.")) {
      assertThat(status(client("tharsis"), name)).as(name).isEqualTo("ok");
    }
    assertTickets(promised.answered(), "ok");
  }

  private void assertTickets(List<String> ids, String status) {
    assertThat(ids)
        .map(id -> client("tharsis").get("/v1/tickets/" + id).body().path("status").asString())
        .containsOnly(status);
  }

  @Override
  public void close() throws IOException {
    lab.close();
  }

  /** An island of 0.5 or later does, and its port is closed while it restarts. */
  private static boolean switchesUnasked(Path sample) {
    return sample.getFileName().toString().matches("formats-0\\.[567]\\..*");
  }

  static void awaitUnaskedSwitch(Path sample, RunningLab lab, String island) throws IOException {
    if (switchesUnasked(sample)) {
      awaitLastSwitch(lab, island);
    }
  }

  static void awaitLastSwitch(RunningLab lab, String island) throws IOException {
    eventually(
        () ->
            assertThat(
                    lab.endpoints()
                        .client(island)
                        .get("/v1/status")
                        .body()
                        .path("version")
                        .asString())
                .matches("0\\.8\\..*"));
    lab.awaitAnswering(island + "-1");
  }
}
