package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code interisland names list}. */
@Command(
    name = "list",
    description = "List held names, with a time of use that may be a week early.")
final class NamesListCommand extends Order {
  private static final int USUAL_LIMIT = 1000;

  private record Use(String name, long weeks) {}

  private record Missed(String name, int requesters, String state) {}

  @Parameters(paramLabel = "NAME", arity = "0..1", description = NamesCommand.UNDER)
  private String under = ".";

  @Option(names = "--absent", description = NamesCommand.ABSENT)
  private boolean absent;

  @Option(
      names = "--pending",
      description = "List the names that are awaited instead, up to 10000.")
  private boolean pending;

  @Option(names = "--pinned", description = "List the names that were preloaded for good.")
  private boolean pinned;

  @Option(names = "--by-use", description = "Begin with the names that were used in most weeks.")
  private boolean byUse;

  @Option(
      names = "--missed",
      description = "List the names that had tickets, the most wanted first.")
  private boolean missed;

  @Option(
      names = "--since",
      converter = Converters.Seconds.class,
      paramLabel = "TIME",
      description = "With --missed: leave out tickets that were answered longer ago, such as 14d.")
  private @Nullable Long sinceS;

  @Option(names = "--plain", description = "Print one name a line, as `preload` reads them.")
  private boolean plain;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "Default: 1000, or all with --plain.")
  private @Nullable Integer limit;

  @Override
  JsonNode send() throws IOException {
    if (Stream.of(pending, pinned, missed, absent || byUse).filter(given -> given).count() > 1) {
      throw Refusal.invalid(
          "give only one of --pending, --pinned and --missed; --absent and --by-use are for held names");
    }
    if (sinceS != null && !missed) {
      throw Refusal.invalid("--since goes with --missed");
    }
    int most = limit != null ? limit : plain ? Integer.MAX_VALUE : USUAL_LIMIT;
    if (most < 0) {
      throw Refusal.invalid("--limit must not be negative");
    }
    if (pending) {
      return get("names/pending", "under", under, "limit", most);
    }
    List<?> rows = missed ? missed() : byUse ? byUse() : firstRows(most);
    ObjectNode result = Json.MAPPER.createObjectNode().put("more", rows.size() > most);
    return result.set(
        "names", Json.MAPPER.valueToTree(rows.subList(0, Math.min(most, rows.size()))));
  }

  /** One more than are shown, if there are more. An apex is held in two zones. */
  private List<?> firstRows(int most) throws IOException {
    List<Object> rows = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    readPages(
        row -> {
          String name = row.path("name").asString();
          if (!plain || seen.add(name)) {
            rows.add(plain ? Map.of("name", name) : row);
          }
          return rows.size() <= most;
        });
    return rows;
  }

  private List<Use> byUse() throws IOException {
    Map<String, Long> weeks = new LinkedHashMap<>();
    readPages(
        row -> {
          weeks.merge(row.path("name").asString(), row.path("weeks").asLong(), Math::max);
          return true;
        });
    return weeks.entrySet().stream()
        .map(each -> new Use(each.getKey(), each.getValue()))
        .sorted(Comparator.comparingLong(Use::weeks).reversed())
        .toList();
  }

  private List<Missed> missed() throws IOException {
    Map<String, Missed> names = new HashMap<>();
    Set<String> askers = new HashSet<>();
    readPages(
        row -> {
          String name = row.path("name").asString();
          int more = askers.add(row.path("requester").asString() + " " + name) ? 1 : 0;
          // Pending tickets come first.
          names.merge(
              name,
              new Missed(name, more, row.path("pending").asBoolean() ? "pending" : "answered"),
              (old, _) -> new Missed(name, old.requesters + more, old.state));
          return true;
        });
    return names.values().stream()
        .sorted(Comparator.comparingInt(Missed::requesters).reversed().thenComparing(Missed::name))
        .toList();
  }

  /** Gives each row to the reader, until that returns false. */
  private void readPages(Predicate<JsonNode> reader) throws IOException {
    String call = pinned ? "names/pinned" : missed ? "names/missed" : "names";
    String next = null;
    do {
      JsonNode page =
          get(
              call,
              "under",
              under,
              "absent",
              absent ? true : null,
              "since_s",
              sinceS,
              "from",
              next);
      boolean goesOn = page.path("names").valueStream().allMatch(reader);
      next = goesOn && page.hasNonNull("next") ? page.path("next").asString() : null;
    } while (next != null);
  }

  @Override
  String describe(JsonNode result) {
    boolean more = result.path("more").asBoolean();
    if (plain) {
      if (more) {
        output.note("There are more.");
      }
      return result
          .path("names")
          .valueStream()
          .map(row -> NameList.line(row.path("name").asString()))
          .collect(Collectors.joining("\n"));
    }
    List<String> fields = fields();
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
    return more ? table + "\nThere are more: raise --limit." : table;
  }

  private List<String> fields() {
    if (pending) {
      return List.of("name", "origin", "state", "expected");
    }
    if (pinned) {
      return List.of("name", "state");
    }
    if (missed) {
      return List.of("name", "requesters", "state");
    }
    return byUse ? List.of("name", "weeks") : List.of("name", "zone", "verdict", "used");
  }
}
