package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.cluster.log.Member;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland member}. */
@Command(name = "member", description = "List, add, remove or replace an island's gateways.")
final class MemberCommand {
  private static final String ADDRESS = "Its peer address, as under [members] in its config.";

  @Command(description = "List the members, as one of them sees them.")
  void list(@Mixin Target target, @Mixin Output output) throws IOException {
    JsonNode reply = serving(target.authorized(), null).get(RecoveryRoutes.MEMBERS).body();
    JsonNode cluster = reply.path("cluster");
    Map<String, String> states = new HashMap<>();
    for (JsonNode peer : cluster.path("peers")) {
      states.put(peer.path("member").path("name").asString(), state(peer, cluster));
    }
    states.put(
        reply.path("node").asString(),
        cluster.path("condition").asString().toLowerCase(Locale.ROOT));
    states.put(cluster.path("leader").asString(""), "leader");
    output.result(
        reply,
        () ->
            Output.table(
                cluster.path("voters"),
                voter ->
                    List.of(
                        voter.path("name").asString(),
                        voter.path("address").asString(),
                        states.getOrDefault(voter.path("name").asString(), "unknown")),
                "MEMBER",
                "ADDRESS",
                "STATE"));
  }

  @Command(description = "Make a node a member. Start it first, with an empty data folder.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "ADDRESS", description = ADDRESS) String address,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException {
    change(null, new Member(name, address), target, output);
  }

  @Command(description = "Take a member out, running or not.")
  void remove(
      @Parameters(paramLabel = "NAME") String name, @Mixin Target target, @Mixin Output output)
      throws IOException {
    change(name, null, target, output);
  }

  @Command(
      description =
          "Give a member's place to a new node. Start that first, with an empty data folder.")
  void replace(
      @Parameters(paramLabel = "OLD") String old,
      @Parameters(paramLabel = "NEW") String name,
      @Parameters(paramLabel = "ADDRESS", description = ADDRESS) String address,
      @Mixin Target target,
      @Mixin Output output)
      throws IOException {
    change(old, new Member(name, address), target, output);
  }

  static String state(JsonNode peer, JsonNode cluster) {
    if (!peer.path("reachable").asBoolean()) {
      return "unreachable";
    }
    return peer.path("member").path("name").equals(cluster.path("leader"))
        ? "leader"
        : peer.path("condition").asString().toLowerCase(Locale.ROOT);
  }

  private static void change(
      @Nullable String leaving, @Nullable Member joining, Target target, Output output)
      throws IOException {
    ApiClient node = serving(target.authorized(), leaving);
    if (joining != null) {
      output.note("Waiting until " + joining.name() + " has fetched the island's state");
    }
    JsonNode reply =
        node.post(
                RecoveryRoutes.MEMBERS,
                Json.MAPPER.writeValueAsBytes(new RecoveryRoutes.Change(leaving, joining)))
            .body();
    List<String> names =
        reply.path("members").valueStream().map(each -> each.path("name").asString()).toList();
    output.result(reply, () -> "The members are now " + String.join(", ", names) + ".");
    if (leaving != null && !names.contains(leaving)) {
      output.note("Stop " + leaving + ", and take it out of the hosts' list of servers.");
    }
    if (names.size() % 2 == 0) {
      output.note("Do not stay at an even number of members: add or remove one more.");
    }
  }

  /** The first node that serves and stays; or else any that answers, which will say why not. */
  private static ApiClient serving(ApiClient island, @Nullable String leaving) throws IOException {
    for (ApiClient node : island.each()) {
      try {
        JsonNode reply = node.get(RecoveryRoutes.MEMBERS).body();
        if (reply.path("serving").asBoolean() && !reply.path("node").asString().equals(leaving)) {
          return node;
        }
      } catch (ConnectException _) {
        // The next may be up.
      }
    }
    return island;
  }
}
