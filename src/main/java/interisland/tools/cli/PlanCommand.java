package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.time.SystemClock;
import interisland.federation.Party;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.node.admin.DirectoryRoutes;
import interisland.node.admin.PlanOutlook;
import interisland.node.config.FederationFile;
import interisland.node.config.PlanFile;
import interisland.tools.client.Wording;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland plan}. */
@Command(
    name = "plan",
    description =
        "Show the coming contacts, when a bundle would arrive, and how long the backlog needs.",
    subcommands = ReplacePlanCommand.class)
final class PlanCommand extends Order {
  static final String START =
      "What relative times in an ION or HDTN plan count from: 2031-05-04T09:00:00Z.";

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A plan or federation file, in place of a running island.")
  private @Nullable Path file;

  @Option(
      names = "--from",
      paramLabel = "PARTY",
      description = "With FILE: whose view. Default: the sender of the first contact.")
  private @Nullable String from;

  @Option(
      names = "--federation",
      paramLabel = "FILE",
      description = "With FILE: gives node numbers their names.")
  private @Nullable Path federation;

  @Option(names = "--start", paramLabel = "TIME", description = START)
  private @Nullable Instant start;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "With FILE: the time to look from. Default: --start, or now.")
  private @Nullable Instant at;

  @Option(names = "--to", paramLabel = "PARTY", description = "Only this destination.")
  private @Nullable String to;

  @Option(
      names = "--bytes",
      paramLabel = "COUNT",
      description = "Suppose a backlog of this many link bytes.")
  private @Nullable Long bytes;

  @Option(
      names = "--days",
      paramLabel = "COUNT",
      description = "How far ahead to list contacts. Default: ${DEFAULT-VALUE}.")
  private int days = DirectoryRoutes.DEFAULT_DAYS;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "How many contacts to list. Default: ${DEFAULT-VALUE}.")
  private int limit = DirectoryRoutes.DEFAULT_CONTACTS;

  @Override
  JsonNode send() throws IOException {
    if (days < 0 || limit < 0 || (bytes != null && bytes < 0)) {
      throw new Refusal(Refusal.Reason.INVALID, "--days, --limit and --bytes cannot be negative");
    }
    if (file != null) {
      return Json.MAPPER.valueToTree(offline(file));
    }
    if (from != null || at != null || start != null || federation != null) {
      throw new Refusal(
          Refusal.Reason.INVALID, "--from, --at, --start and --federation go with a FILE");
    }
    return target
        .anonymous()
        .get(path("/v1/plan", "to", to, "bytes", bytes, "days", days, "limit", limit))
        .body();
  }

  private PlanOutlook offline(Path source) {
    List<Contact> contacts =
        read(
            source,
            federation == null ? null : FederationFile.read(federation).parties(),
            start,
            output);
    String self = from == null ? contacts.getFirst().from() : from;
    SortedMap<String, Long> backlogs = new TreeMap<>();
    contacts.stream()
        .flatMap(contact -> Stream.of(contact.from(), contact.to()))
        .forEach(party -> backlogs.put(party, bytes == null ? 0 : bytes));
    for (String party : to == null ? List.of(self) : List.of(self, to)) {
      if (!backlogs.containsKey(party)) {
        throw new Refusal(
            Refusal.Reason.NOT_FOUND,
            source
                + " has no contact of "
                + party
                + "; it has "
                + String.join(", ", backlogs.keySet()));
      }
    }
    backlogs.keySet().removeIf(party -> party.equals(self) || (to != null && !party.equals(to)));
    long now =
        at != null
            ? at.toEpochMilli()
            : start != null ? start.toEpochMilli() : new SystemClock().now();
    return PlanOutlook.of(
        new Routes(contacts), self, now, Duration.ofDays(days).toMillis(), limit, backlogs);
  }

  static List<Contact> read(
      Path source, @Nullable List<Party> parties, @Nullable Instant start, Output output) {
    PlanFile plan =
        PlanFile.read(
            source, new PlanFile.Context(parties, start == null ? null : start.toEpochMilli()));
    plan.warnings().forEach(warning -> output.note("warning: " + warning));
    return plan.contacts();
  }

  @Override
  String describe(JsonNode outlook) {
    Instant now = Instant.parse(outlook.path("time").asString());
    JsonNode contacts = outlook.path("contacts");
    return "%s at %s\n\n%s\n\n%s"
        .formatted(
            outlook.path("party").asString(),
            seconds(now),
            contacts.isEmpty()
                ? "No contact in the next " + Wording.count(days, "day") + "."
                : Output.table(
                    contacts,
                    each -> contact(each, now),
                    "FROM",
                    "TO",
                    "START",
                    "OPENS",
                    "LASTS",
                    "RATE",
                    "LIGHT TIME"),
            Output.table(
                outlook.path("destinations"),
                each -> way(each, now),
                "TO",
                "VIA",
                "LEAVES IN",
                "ARRIVES IN",
                "ANSWER IN",
                "BACKLOG",
                "DRAINED IN"));
  }

  private static List<String> contact(JsonNode each, Instant now) {
    Instant opens = Instant.parse(each.path("start").asString());
    return List.of(
        each.path("from").asString(),
        Channel.key(each.path("to").asString(), each.path("via").asString(""))
            + (each.path("backup").asBoolean(false) ? " (backup)" : ""),
        seconds(opens),
        each.path("open").asBoolean() ? "open" : "in " + after(now, each.path("start")),
        after(opens, each.path("end")),
        "%,d bit/s".formatted(each.path("bits_per_s").asLong()),
        Wording.span(each.path("delay_s").asDouble()));
  }

  private static List<String> way(JsonNode each, Instant now) {
    long backlog = each.path("backlog_bytes").asLong();
    return List.of(
        each.path("party").asString(),
        each.path("via").isEmpty() ? "-" : list(each.path("via")),
        after(now, each.path("leaves_at")),
        after(now, each.path("arrives_at")),
        after(now, each.path("answer_at")),
        "%,d bytes".formatted(backlog),
        backlog == 0 ? "-" : after(now, each.path("drained_at")));
  }

  private static String seconds(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static String after(Instant since, JsonNode time) {
    return time.isString()
        ? Wording.span(Duration.between(since, Instant.parse(time.asString())).toMillis() / 1000.0)
        : "never";
  }
}
