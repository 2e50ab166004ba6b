package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Health;
import interisland.tools.client.ApiClient;
import interisland.tools.client.Wording;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code interisland status}. */
@Command(
    name = "status",
    description = "Show an island's or a relay's health. Exits with 5 unless all is well.")
final class StatusCommand implements Callable<Integer> {
  private static final int ALARMS_OF_A_KIND = 8;
  private static final int MAX_ZONES = 100;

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
    return nodes.stream().allMatch(StatusCommand::isWell) ? 0 : Main.TROUBLE;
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
    return node.has("alarms");
  }

  private static boolean isWell(JsonNode node) {
    return answered(node)
        && node.path("alarms").isEmpty()
        && node.path("answering").asBoolean(true)
        && node.path("health").asString(Health.OK).equals(Health.OK);
  }

  private static String describe(List<JsonNode> nodes) {
    List<List<String>> roles = new ArrayList<>(List.of(List.of("NODE", "ROLE", "VERSION")));
    Map<String, Map<String, String>> alarms = new TreeMap<>();
    for (JsonNode node : nodes) {
      String name = node.path(answered(node) ? "node" : "server").asString("");
      roles.add(
          List.of(name, node.path("role").asString("unreachable"), Output.cell(node, "version")));
      for (JsonNode alarm : node.path("alarms")) {
        String key = alarm.path("kind").asString() + " " + alarm.path("subject").asString();
        alarms
            .computeIfAbsent(alarm.path("kind").asString(), _ -> new TreeMap<>())
            .putIfAbsent(
                key,
                "ALARM on %s: %s: %s\n"
                    .formatted(
                        alarm.path("node").asString(name), key, alarm.path("cause").asString()));
      }
    }
    if (nodes.size() == 1) {
      roles.addAll(peers(nodes.getFirst().path("cluster")));
    }
    JsonNode best =
        nodes.stream()
            .filter(StatusCommand::answered)
            .max(
                Comparator.comparing((JsonNode node) -> !isWell(node))
                    .thenComparing(node -> node.path("answering").asBoolean(true))
                    .thenComparing(node -> node.path("role").asString("").equals("leader")))
            .orElse(null);
    if (best == null) {
      return "No gateway answers. Start them, and see their logs.\n" + Output.table(roles);
    }
    String head =
        (best.has("summary") ? best.path("summary").asString() + "\n" : "")
            + firstOfEachKind(alarms);
    if (best.has("relay")) {
      return head + relay(best);
    }
    return best.path("answering").asBoolean(true)
        ? head + summary(best) + "\n" + Output.table(roles) + "\n" + zones(best) + busiest(best)
        : head + Output.table(roles);
  }

  private static String firstOfEachKind(Map<String, Map<String, String>> alarms) {
    StringBuilder text = new StringBuilder();
    alarms.forEach(
        (kind, lines) -> {
          lines.values().stream().limit(ALARMS_OF_A_KIND).forEach(text::append);
          if (lines.size() > ALARMS_OF_A_KIND) {
            text.append("ALARM %s: and %d more\n".formatted(kind, lines.size() - ALARMS_OF_A_KIND));
          }
        });
    return text.toString();
  }

  private static String relay(JsonNode relay) {
    return "Relay %s, version %s: %s held\n"
            .formatted(
                relay.path("relay").asString(),
                Output.cell(relay, "version"),
                Wording.count(relay.path("held_parcels").asLong(0), "parcel"))
        + Output.table(
            relay.path("neighbours"),
            link ->
                List.of(
                    link.path("neighbour").asString(),
                    Output.cell(link, "queued_parcels"),
                    link.path("heard_at").asLong(0) == 0
                        ? "never"
                        : Instant.ofEpochSecond(link.path("heard_at").asLong() / 1000).toString()),
            "NEIGHBOUR",
            "QUEUED",
            "LAST HEARD");
  }

  private static String busiest(JsonNode node) {
    StringBuilder text = new StringBuilder();
    for (var list : node.path("busiest").properties()) {
      if (!list.getValue().isEmpty()) {
        text.append(
            list.getValue()
                .valueStream()
                .limit(3)
                .map(
                    each -> each.path("name").asString() + " (" + each.path("count").asLong() + ")")
                .collect(
                    Collectors.joining(
                        ", ",
                        "\nBusiest %s on %s: "
                            .formatted(
                                list.getKey().replace('_', ' '), node.path("node").asString()),
                        "")));
      }
    }
    return text.toString();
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
                    MemberCommand.state(peer, cluster).replace("running", led),
                    "-"))
        .toList();
  }

  private static String summary(JsonNode node) {
    return "Island %s: %s open, %s requested"
            .formatted(
                node.path("island").asString(),
                Wording.count(node.path("tickets_open").asLong(0), "ticket"),
                Wording.count(node.path("requests_sent").asLong(0), "name"))
        + hitRate(node.path("lookups"))
        + (node.path("sites").size() > 1 ? "\n" + SiteCommands.summary(node.path("sites")) : "");
  }

  private static String hitRate(JsonNode lookups) {
    long fetched = lookups.path("fetched").asLong(0);
    long missed = lookups.path("missed").asLong(0);
    return fetched + missed == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "\nLookups of names held on demand, since this gateway started: %d fetched, %d missed, a hit rate of %.1f%%",
            fetched,
            missed,
            Math.floor(1000.0 * fetched / (fetched + missed)) / 10);
  }

  private static String zones(JsonNode node) {
    JsonNode zones = node.path("zones");
    String more = "";
    if (zones.size() > MAX_ZONES) {
      more = "The oldest %d of %d zones; --json gives all.\n".formatted(MAX_ZONES, zones.size());
      Comparator<JsonNode> byAge =
          Comparator.comparingDouble(zone -> -zone.path("age_s").asDouble(0));
      zones = Json.MAPPER.valueToTree(zones.valueStream().sorted(byAge).limit(MAX_ZONES).toList());
    }
    return more
        + Output.table(
            zones,
            zone ->
                List.of(
                    zone.path("zone").asString(), Output.cell(zone, "serial"), Wording.age(zone)),
            "ZONE",
            "SERIAL",
            "AGE");
  }
}
