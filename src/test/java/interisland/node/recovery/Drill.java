package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.config.Addresses;
import interisland.node.config.NodeConfig;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A running lab, and what an operator and a client do to it in a recovery. */
record Drill(RunningLab lab) implements AutoCloseable {
  /** Earth and Tharsis, which hold each other's zones, and Earth's library name by name. */
  static Drill up(String name, int earthNodes, int tharsisNodes) throws IOException {
    return new Drill(RunningLab.up(name, pair(earthNodes, tharsisNodes)));
  }

  /** The scenario of {@link #up}. */
  static String pair(int earthNodes, int tharsisNodes) {
    return """
            speed = 20
            [islands.earth]
            nodes = %d
            suffixes = ["earth."]
            zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
            replicate = ["tharsis."]
            [islands.tharsis]
            nodes = %d
            suffixes = ["tharsis."]
            zones = ["ZONES/tharsis.zone"]
            replicate = ["earth."]
            """
            .formatted(earthNodes, tharsisNodes)
        + RunningLab.contact("earth", "tharsis", 0, 600, 1)
        + "every_s=600\n";
  }

  static Drill alone(String name, int nodes) throws IOException {
    return new Drill(
        RunningLab.up(
            name,
            "[islands.earth]\nnodes=%d\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n"
                .formatted(nodes)));
  }

  ApiClient client(String node) throws IOException {
    Endpoints endpoints = lab.endpoints();
    return new ApiClient(List.of(URI.create(endpoints.node(node).http())))
        .withToken(endpoints.token());
  }

  /** Adds an address to the zone just above the name, and returns the serial. */
  long add(String node, String name) throws IOException {
    String zone = name.substring(name.indexOf('.') + 1);
    String line = "{\"zone\":\"%s\",\"add\":[\"%s 60 IN A 10.9.9.9\"]}".formatted(zone, name);
    return client(node)
        .post("/v1/updates", line.getBytes(UTF_8))
        .body()
        .path("serials")
        .path(zone)
        .asLong();
  }

  JsonNode lookUp(String node, String name) throws IOException {
    return client(node).get("/v1/lookup?type=A&name=" + name).body();
  }

  /** {@code ok}, {@code nxdomain} or {@code pending}. */
  String outcome(String node, String name) throws IOException {
    return lookUp(node, name).path("status").asString();
  }

  void await(String node, String name, String outcome) {
    RunningLab.eventually(
        () -> assertThat(outcome(node, name)).as("%s at %s", name, node).isEqualTo(outcome));
  }

  JsonNode status(String node) throws IOException {
    return client(node).get("/v1/status").body();
  }

  /** The format that the node's state is in. */
  int format(String node) throws IOException {
    return status(node).path("cluster").path("format").asInt();
  }

  String alarms(String node) throws IOException {
    return status(node).path("alarms").toString();
  }

  void awaitAlarm(String node, String alarm) {
    RunningLab.eventually(() -> assertThat(alarms(node)).contains(alarm));
  }

  void kill(String... nodes) throws IOException, InterruptedException {
    for (String node : nodes) {
      lab.lab().kill(node);
    }
  }

  void start(String... nodes) throws IOException, InterruptedException {
    for (String node : nodes) {
      lab.lab().start(node, Shell.LAUNCHER);
    }
  }

  Path file(String name) {
    return lab.lab().folder().resolve(name);
  }

  Path config(String node) {
    return file(node).resolve("node.toml");
  }

  Path data(String node) {
    return file(node).resolve("data");
  }

  String peerAddress(String node) {
    return Addresses.format(NodeConfig.read(config(node)).gateway().orElseThrow().peer());
  }

  @Override
  public void close() throws IOException {
    lab.close();
  }
}
