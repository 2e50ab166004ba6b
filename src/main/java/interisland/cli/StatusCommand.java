package interisland.cli;

import interisland.client.ApiClient;
import interisland.client.Wording;
import interisland.codec.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code interisland status}. */
@Command(name = "status", description = "Show an island's nodes, zones, tickets and alarms.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    // A silent node takes seconds, so all are asked at once. Virtual threads would delay the exit.
    List<List<CompletableFuture<JsonNode>>> asked =
        (target.isWholeLab() ? target.islands() : List.of(target.anonymous()))
            .stream()
                .map(
                    island ->
                        island.each().stream()
                            .map(
                                node ->
                                    CompletableFuture.supplyAsync(
                                        () -> ask(node), Thread.ofPlatform().daemon()::start))
                            .toList())
                .toList();
    List<List<JsonNode>> islands =
        asked.stream()
            .map(island -> island.stream().map(CompletableFuture::join).toList())
            .toList();
    List<JsonNode> nodes = islands.stream().flatMap(List::stream).toList();
    if (nodes.stream().noneMatch(StatusCommand::answered)) {
      throw new ConnectException(
          nodes.stream()
              .map(node -> node.path("error").asString())
              .collect(Collectors.joining("\n")));
    }
    output.result(
        nodes.size() == 1 ? nodes.getFirst() : nodes,
        () -> islands.stream().map(StatusCommand::describe).collect(Collectors.joining("\n\n")));
    return 0;
  }

  private static JsonNode ask(ApiClient node) {
    try {
      return node.get("/v1/status").body();
    } catch (IOException e) {
      return Json.MAPPER
          .createObjectNode()
          .put("server", node.servers().getFirst().toString())
          .put("error", e.getMessage());
    }
  }

  private static boolean answered(JsonNode node) {
    return node.has("role");
  }

  private static String describe(List<JsonNode> nodes) {
    List<List<String>> roles = new ArrayList<>(List.of(List.of("NODE", "ROLE")));
    List<String> alarms = new ArrayList<>();
    for (JsonNode node : nodes) {
      String name = node.path(answered(node) ? "node" : "server").asString();
      roles.add(List.of(name, node.path("role").asString("unreachable")));
      for (JsonNode alarm : node.path("alarms")) {
        alarms.add(
            "\nALARM on %s: %s %s: %s"
                .formatted(
                    name,
                    alarm.path("kind").asString(),
                    alarm.path("subject").asString(),
                    alarm.path("cause").asString()));
      }
    }
    Optional<JsonNode> best =
        nodes.stream()
            .filter(StatusCommand::answered)
            .max(Comparator.comparing(node -> node.path("role").asString().equals("leader")));
    if (nodes.size() == 1) {
      roles.addAll(peers(nodes.getFirst().path("cluster")));
    }
    return best.map(node -> summary(node) + "\n" + Output.table(roles) + "\n" + zones(node))
            .orElse(Output.table(roles))
        + String.join("", alarms);
  }

  /** The other members, as a node that was asked alone sees them. */
  private static List<List<String>> peers(JsonNode cluster) {
    String led = cluster.hasNonNull("leader") ? "follower" : "running";
    return cluster
        .path("peers")
        .valueStream()
        .filter(peer -> cluster.path("voters").valueStream().anyMatch(peer.path("member")::equals))
        .map(
            peer ->
                List.of(
                    peer.path("member").path("name").asString(),
                    MemberCommand.state(peer, cluster).replace("running", led)))
        .toList();
  }

  private static String summary(JsonNode node) {
    return "Island %s: %s open, %s requested"
        .formatted(
            node.path("island").asString(),
            Wording.count(node.path("tickets_open").asLong(0), "ticket"),
            Wording.count(node.path("requests_sent").asLong(0), "name"));
  }

  private static String zones(JsonNode node) {
    return Output.table(
        node.path("zones"),
        zone ->
            List.of(zone.path("zone").asString(), Output.cell(zone, "serial"), Wording.age(zone)),
        "ZONE",
        "SERIAL",
        "AGE");
  }
}
