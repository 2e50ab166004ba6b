package interisland.tools.cli;

import interisland.base.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland resume}. */
@Command(
    name = "resume",
    description =
        "After a restore, salvage or rebuilding: serve and publish the island's own zones again."
            + " With no arguments, only list what waits.")
final class ResumeCommand extends Order {
  /** A million records would not fit the memory of the smallest machine. */
  private static final int MAX_OVERRIDES = 10_000;

  @Parameters(paramLabel = "SUFFIX", description = "The suffixes that are still this island's.")
  private List<String> suffixes = new ArrayList<>();

  @Option(
      names = "--all",
      description =
          "Every suffix that waits is still this island's, but for those left out before.")
  private boolean all;

  @Option(
      names = "--except",
      split = ",",
      paramLabel = "ZONE",
      description = "A zone or suffix among them that has moved away, and must go on waiting.")
  private List<String> except = new ArrayList<>();

  @Option(
      names = "--no-wait",
      description =
          "Publish without waiting for the neighbours. You vouch that no `hide` is missing, and no"
              + " site but those whose suffixes --except names.")
  private boolean noWait;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "GATEWAY",
      description = "A gateway that cannot run. Go on without what its replaced data folder knew.")
  private List<String> without = new ArrayList<>();

  @Override
  JsonNode send() throws IOException {
    return onlyLists()
        ? get("resume")
        : post(
            "resume",
            "all",
            all ? true : null,
            "suffixes",
            joined(suffixes),
            "except",
            joined(except),
            "no_wait",
            noWait ? true : null,
            "without",
            joined(without));
  }

  private boolean onlyLists() {
    return !all && suffixes.isEmpty() && except.isEmpty() && !noWait && without.isEmpty();
  }

  private static @Nullable String joined(List<String> names) {
    return names.isEmpty() ? null : String.join(",", names);
  }

  @Override
  String describe(JsonNode result) {
    String said = describeSuffixes(result);
    boolean firstSite = result.path("awaits_first_site").asBoolean();
    if (firstSite) {
      said +=
          """


          A first site may have joined after the backup. So names that this island's zones lack get
          SERVFAIL, which can stop a host's search list, until the neighbours are heard.""";
    }
    if (firstSite || result.path("deferred").asBoolean()) {
      said +=
          """


          If no site and no `hide` is missing from the list that `interisland resume` gives, you
          can end the wait with `interisland resume --all --no-wait`.""";
    }
    return said;
  }

  private String describeSuffixes(JsonNode result) {
    if (result.path("deferred").asBoolean()) {
      return """
          Resumed here: %s
          Still waiting: %s

          The order is saved. The zones answer here, and are published once this island has heard
          from: %s. They may know of a `hide` or a site that came after the backup."""
          .formatted(
              list(result.path("answering")),
              unordered(result, "waiting"),
              list(result.path("unheard")));
    }
    if (!onlyLists()) {
      return "Resumed: %s\nStill waiting: %s"
              .formatted(list(result.path("resumed")), list(result.path("waiting")))
          + (result.path("waiting").isEmpty() ? "" : "\nTo resume one of those, name it.");
    }
    if (!result.path("due").asBoolean()) {
      return "Nothing waits for `resume`.";
    }
    return """
        These suffixes wait: %s%s
        %s%s%s%s%s%s

        Local zones: %s
        Zones set to take no updates: %s
        Subscriptions: %s
        Other parties: %s

        Repeat each order since the backup that is missing above, such as `hide`, `primary`,
        `resolver`, `secondary`, `override` and `party remove`. Then run
          interisland resume --all
        or name only the suffixes that are still this island's."""
        .formatted(
            waiting(result),
            result.path("left_out").isEmpty()
                ? ""
                : "\nMoved away or left out before, and resumed only by name: "
                    + list(result.path("left_out")),
            FeedCommands.Hiding.hidden(result),
            table(
                result.path("zones"),
                "zone",
                "OTHER ISLANDS",
                zone -> zone.path("published").asBoolean() ? "will get it" : "will not get it"),
            table(
                result.path("primaries"),
                "zone",
                "WILL FOLLOW",
                zone -> zone.path("primary").asString()),
            table(
                result.path("resolvers"),
                "zone",
                "WILL ASK THE RESOLVER",
                ResolverCommand::addressAndTrust),
            table(
                result.path("secondaries"), "address", "IS A SECONDARY FOR", ResumeCommand::copied),
            overrides(result.path("overrides")),
            zonesWith(result, "local"),
            zonesWith(result, "no_updates"),
            list(result.path("subscriptions")),
            list(result.path("parties")));
  }

  private static String waiting(JsonNode result) {
    JsonNode answering = result.path("answering");
    JsonNode unheard = result.path("unheard");
    JsonNode untold = result.path("untold");
    return unordered(result, "suffixes")
        + (answering.isEmpty() ? "" : "\nResumed here, and not yet published: " + list(answering))
        + (unheard.isEmpty() ? "" : "\nPublishing waits to hear from: " + list(unheard))
        + (untold.isEmpty()
            ? ""
            : "\nStart these gateways first, as they may know more: " + list(untold));
  }

  /** The suffixes in a field, without those that answer already. */
  private static String unordered(JsonNode result, String field) {
    List<JsonNode> rest = new ArrayList<>(result.path(field).valueStream().toList());
    result.path("answering").forEach(rest::remove);
    return list(Json.MAPPER.valueToTree(rest));
  }

  private static String copied(JsonNode secondary) {
    return list(secondary.path("patterns"))
        + (secondary.path("no_key").asBoolean() ? " (may copy without a key)" : "");
  }

  private static String zonesWith(JsonNode result, String flag) {
    return list(
        Json.MAPPER.valueToTree(
            result
                .path("zones")
                .valueStream()
                .filter(zone -> zone.path(flag).asBoolean())
                .map(zone -> zone.path("zone"))
                .toList()));
  }

  private static String overrides(JsonNode records) {
    String rest =
        records.size() <= MAX_OVERRIDES
            ? ""
            : "\nand %d more records, which `interisland override list` shows"
                .formatted(records.size() - MAX_OVERRIDES);
    return records.isEmpty()
        ? ""
        : records
            .valueStream()
            .limit(MAX_OVERRIDES)
            .map(JsonNode::asString)
            .collect(Collectors.joining("\n", "\n\nOVERRIDES\n", rest));
  }

  /** No row is left out, since the operator must check each. */
  private static String table(
      JsonNode items, String key, String heading, Function<JsonNode, String> cell) {
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of(key.toUpperCase(Locale.ROOT), heading)));
    items.forEach(item -> rows.add(List.of(item.path(key).asString(), cell.apply(item))));
    return items.isEmpty() ? "" : "\n\n" + Output.table(rows);
  }
}
