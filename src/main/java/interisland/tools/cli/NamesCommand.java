package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code interisland names}. */
@Command(
    name = "names",
    description = "List or drop the names that this island holds on demand.",
    subcommands = {NamesCommand.Show.class, NamesCommand.Drop.class})
final class NamesCommand {
  private static final String UNDER = "The names at and below this one; '.' for all.";
  private static final String ABSENT = "Only those that do not exist, as junk mostly does not.";

  private NamesCommand() {}

  @Command(
      name = "list",
      description = "List held names, with a time of use that may be a week early.")
  static final class Show extends Order {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = UNDER)
    private String under = ".";

    @Option(names = "--absent", description = ABSENT)
    private boolean absent;

    @Option(
        names = "--pending",
        description = "List the names that are awaited instead, up to 10000.")
    private boolean pending;

    @Option(names = "--limit", paramLabel = "COUNT", description = "Default: 1000.")
    private int limit = 1000;

    @Override
    JsonNode send() throws IOException {
      if (pending && absent) {
        throw Refusal.invalid(
            "it is not known yet whether a pending name is absent; give one of --pending and --absent");
      }
      if (pending) {
        return get("names/pending", "under", under, "limit", limit);
      }
      ObjectNode result = Json.MAPPER.createObjectNode();
      ArrayNode names = result.putArray("names");
      String next = null;
      boolean more = false;
      do {
        JsonNode page = get("names", "under", under, "absent", absent, "from", next);
        for (JsonNode name : page.path("names")) {
          more |= names.size() >= limit;
          var _ = more ? names : names.add(name);
        }
        next = page.hasNonNull("next") ? page.path("next").asString() : null;
      } while (next != null && !more);
      return result.put("more", more);
    }

    @Override
    String describe(JsonNode result) {
      List<String> fields =
          pending
              ? List.of("name", "origin", "state", "expected")
              : List.of("name", "zone", "verdict", "used");
      String table =
          Output.table(
              result.path("names"),
              row -> fields.stream().map(field -> Output.cell(row, field)).toList(),
              fields.stream().map(field -> field.toUpperCase(Locale.ROOT)).toArray(String[]::new));
      if (!result.path("withheld_zones").isEmpty()) {
        table +=
            "\nEvery name of these zones waits too, as they are withheld: "
                + list(result.path("withheld_zones"));
      }
      return result.path("more").asBoolean() ? table + "\nThere are more: raise --limit." : table;
    }
  }

  @Command(name = "drop", description = "Stop holding names. A later lookup fetches them again.")
  static final class Drop extends Order {
    @Parameters(paramLabel = "NAME", description = UNDER)
    private String under = "";

    @Option(names = "--absent", description = ABSENT)
    private boolean absent;

    @Override
    JsonNode send() throws IOException {
      return post("names/drop", "under", under, "absent", absent);
    }

    @Override
    String describe(JsonNode result) {
      return "Names dropped: %d. One that a partial replica answers is served until its origin has agreed, a round trip from now."
          .formatted(result.path("dropped").asLong());
    }
  }
}
