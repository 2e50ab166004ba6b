package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.time.LabClock;
import interisland.node.convert.RichSample;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The whole lab of {@link RichSample} runs on the last 0.4, and is switched under load. */
class RichLabIT {
  /** The sample's primary, secondary and resolver. The test holds the port, and stays silent. */
  private static final InetSocketAddress OUTSIDE =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 9953);

  private static final List<String> HIDDEN = List.of("x.secret.earth.", "first.vault.earth.");

  @Test
  void allThatItPromisedHoldsBeforeAndAfterTheSwitch() throws Exception {
    Release.LAST.require();
    JsonNode promised = RichSample.promised();
    try (var _ = new DatagramSocket(OUTSIDE);
        var _ = new ServerSocket(OUTSIDE.getPort(), 1, OUTSIDE.getAddress());
        Drill drill = new Drill(unpack(promised))) {
      String[] gateways =
          drill.lab().endpoints().nodes().stream().map(Endpoints.Node::name).toArray(String[]::new);
      Stream.of(gateways).parallel().forEach(n -> Shell.interisland("vouch", drill.config(n)).ok());
      drill.start("emulator");
      eventually(() -> drill.lab().lab().setLinkDown("earth", "orbiter", true));
      drill.start("orbiter");
      drill.start(gateways);
      drill.lab().awaitAnswering(gateways);
      checkPromises(drill, promised);

      List<String> saved;
      try (Load load = new Load(drill, "tharsis.", List.of(gateways).subList(1, 4))) {
        saved = load.saved();
        load.awaitProgress();
        drill.lab().command("upgrade").ok();
        for (String node : gateways) {
          eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
        }
        load.awaitProgress();
      }
      drill.lab().awaitAnswering(gateways);
      checkPromises(drill, promised);

      drill.lab().lab().setLinkDown("earth", "orbiter", false);
      for (String node : List.of("tharsis-3", "luna-1", "earth-1")) {
        drill.await(node, saved.getLast(), "ok");
        drill.await(node, "unsent.earth.", "ok");
        for (String name : saved) {
          assertThat(drill.outcome(node, name)).as("%s at %s", name, node).isEqualTo("ok");
        }
      }
      checkLinks(drill, promised);
    }
  }

  private static void checkPromises(Drill drill, JsonNode promised) throws IOException {
    for (String name : List.of("pushed.earth.", "x.secret.earth.", "printer.hosts.earth.")) {
      assertThat(drill.outcome("earth-1", name)).as(name).isEqualTo("ok");
    }
    for (String name : List.of("x.moved.earth.", "later.moved.earth.", "first.vault.earth.")) {
      assertThat(drill.outcome("luna-1", name)).as(name).isEqualTo("ok");
    }
    assertThat(drill.outcome("ceres-1", "restored.ceres.")).isEqualTo("ok");
    for (String node : List.of("tharsis-1", "tharsis-2", "tharsis-3")) {
      for (String name :
          List.of("log.tharsis.", "pushed.earth.", "later.moved.earth.", "time.example.")) {
        assertThat(drill.outcome(node, name)).as("%s at %s", name, node).isEqualTo("ok");
      }
    }
    for (JsonNode ticket : promised.path("answered")) {
      String name = ticket.path("name").asString();
      assertThat(status(drill, ticket))
          .as(name)
          .isEqualTo(name.startsWith("none.") ? "nxdomain" : "ok");
    }
    for (JsonNode ticket : promised.path("pending")) {
      JsonNode again = drill.lookUp(ticket.path("node").asString(), ticket.path("name").asString());
      assertThat(again.path("ticket")).isEqualTo(ticket.path("ticket"));
    }
    for (String island : List.of("earth", "luna", "ceres")) {
      for (String zone : List.of(island.equals("luna") ? "earth." : "ceres.", island + ".")) {
        assertThat(drill.lookUp(island + "-1", zone).path("serial").asLong())
            .as("%s at %s", zone, island)
            .isEqualTo(promised.path("serials").path(island).path(zone).asLong());
      }
    }
  }

  /** Tickets are answered, held names follow their origins, and hidden zones stay at home. */
  private static void checkLinks(Drill drill, JsonNode promised) throws IOException {
    for (JsonNode ticket : promised.path("pending")) {
      if (ticket.path("name").asString().endsWith(".earth.")) {
        eventually(() -> assertThat(status(drill, ticket)).isIn("ok", "nxdomain"));
      }
    }
    long serial = drill.add("earth-1", "new.library.earth.");
    for (String node : List.of("tharsis-2", "luna-1")) {
      eventually(
          () ->
              assertThat(drill.lookUp(node, "films.library.earth.").path("serial").asLong())
                  .isEqualTo(serial));
    }
    drill.add("luna-1", "new.moved.earth.");
    drill.await("tharsis-1", "new.moved.earth.", "ok");
    drill.add("ceres-1", "new.ceres.");
    drill.await("earth-1", "new.ceres.", "ok");
    for (String name : HIDDEN) {
      assertThat(drill.lab().curl("tharsis-1", "/v1/lookup?type=A&name=" + name).out())
          .as(name)
          .containsAnyOf("nxdomain", "pending", "is in no island's zone");
    }
    for (String node : List.of("earth-1", "tharsis-1", "luna-1", "ceres-1")) {
      assertThat(drill.lab().lab().log(node))
          .content()
          .doesNotContain("forked-history", "rolled-back", "new-epoch", "astray", "members-differ");
    }
  }

  private static String status(Drill drill, JsonNode ticket) throws IOException {
    return drill
        .client(ticket.path("node").asString())
        .get("/v1/tickets/" + ticket.path("ticket").asString())
        .body()
        .path("status")
        .asString();
  }

  /** Gives the lab its new place, and takes its clock up where it stopped. */
  private static RunningLab unpack(JsonNode promised) throws IOException {
    Path folder = RunningLab.folder("rich-sample");
    Folders.delete(folder);
    RichSample.unpack("", folder);
    try (Stream<Path> files = Files.walk(folder, 2)) {
      for (Path file : files.filter(f -> f.toString().matches(".*\\.(toml|json)")).toList()) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        Files.writeString(
            file,
            Files.readString(file)
                .replace("SAMPLE/lab", folder.toString())
                .replaceAll("(?m)^zones = \\[[^]]*]", ""));
      }
    }
    Path clock = folder.resolve("lab.shared/clock");
    LabClock.create(clock, LabClock.open(clock).startMs(), 1)
        .skipTo(promised.path("endMs").asLong() + 1000);
    return RunningLab.in(folder);
  }
}
