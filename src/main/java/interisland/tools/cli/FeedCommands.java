package interisland.tools.cli;

import java.io.IOException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands about feeds and tickets. */
final class FeedCommands {

  private FeedCommands() {}

  /** Changes the subscriptions, and shows them. */
  abstract static class Choose extends PatternOrder {
    @Override
    String describe(JsonNode result) {
      return "Subscriptions: " + list(result.path("patterns"));
    }
  }

  @Command(name = "subscribe", description = "Have other islands' zones pushed here whole.")
  static final class Subscribe extends Choose {
    @Override
    JsonNode send() throws IOException {
      return choose("subscribe");
    }

    @Override
    String describe(JsonNode result) {
      return super.describe(result)
          + result
              .path("resolvers")
              .valueStream()
              .map(Subscribe::ofResolver)
              .collect(Collectors.joining());
    }

    private static String ofResolver(JsonNode zone) {
      JsonNode shared = zone.path("shared");
      String text =
          !shared.isBoolean()
              ? "\nIf a resolver fills %s, nothing will be pushed unless %s has given `resolver add --share`."
              : shared.asBoolean()
                  ? "\nEvery name of %s that any island uses will be pushed, as %s shares them."
                  : "\nA resolver fills %s, and nothing will be pushed until %s gives `resolver add --share`.";
      return text.formatted(zone.path("zone").asString(), zone.path("origin").asString());
    }
  }

  @Command(name = "unsubscribe", description = "Go back to fetching zones name by name.")
  static final class Unsubscribe extends Choose {
    @Override
    JsonNode send() throws IOException {
      return choose("unsubscribe");
    }
  }

  /** Changes the hidden patterns, and shows them. */
  abstract static class Hiding extends PatternOrder {
    /** A reply's hidden patterns, and the names under them that leave all the same. */
    static String hidden(JsonNode result) {
      return "Hidden from other islands: "
          + list(result.path("hidden"))
          + result
              .path("exposed")
              .valueStream()
              .map(
                  each ->
                      "\nNOT hidden: the names that the zone %s has at or below %s. Only whole zones can be hidden."
                          .formatted(
                              each.path("zone").asString(),
                              each.path("pattern").asString().replaceFirst("[.]$", "")))
              .collect(Collectors.joining());
    }

    @Override
    String describe(JsonNode result) {
      JsonNode closed = result.path("closed");
      return hidden(result) + (closed.isEmpty() ? "" : "\nClosed suffixes: " + list(closed));
    }
  }

  @Command(
      name = "hide",
      description = "Keep own zones from other islands, also those that are added later.")
  static final class Hide extends Hiding {
    @Override
    JsonNode send() throws IOException {
      return choose("hide");
    }
  }

  @Command(
      name = "publish",
      description = "Withdraw patterns that were hidden, or open a closed suffix.")
  static final class Publish extends Hiding {
    @Option(
        names = "--suffix",
        description = "Only open these suffixes, and withdraw no pattern of the same name.")
    private boolean suffix;

    @Override
    JsonNode send() throws IOException {
      return post("publish", "patterns", patterns(), "suffix", suffix ? true : null);
    }
  }

  @Command(name = "dismiss", description = "Stop keeping history for a subscriber that is gone.")
  static final class Dismiss extends Order {
    @Parameters(paramLabel = "ISLAND", description = "An island that takes a feed from this one.")
    private String subscriber = "";

    @Override
    JsonNode send() throws IOException {
      return post("dismiss", "island", subscriber);
    }

    @Override
    String describe(JsonNode result) {
      return "No more history is kept for %s. If it is heard from again, it subscribes afresh."
          .formatted(subscriber);
    }
  }

  @Command(
      name = "serve-stale",
      description =
          "After a restore, serve another island's zones as they are held, before it has confirmed"
              + " them. Clients may see older serials than they saw before the restore.")
  static final class ServeStale extends Order {
    @Parameters(paramLabel = "ORIGIN", description = "The island that the alarm names.")
    private String origin = "";

    @Override
    JsonNode send() throws IOException {
      return post("serve-stale", "island", origin);
    }

    @Override
    String describe(JsonNode result) {
      return ("The zones of %s are served as they are held, marked stale. Until it is heard,"
              + " clients may see older serials and records than they saw before the restore.")
          .formatted(origin);
    }
  }

  @Command(name = "refill", description = "Have a fresh full copy of a replica sent.")
  static final class Refill extends Order {
    @Parameters(paramLabel = "ZONE", description = "Another island's zone that is held whole.")
    private String zone = "";

    @Option(
        names = "--retry",
        description =
            "For a stopped zone: skip no serial, but try the transaction that failed once more.")
    private boolean retry;

    @Override
    JsonNode send() throws IOException {
      return post("refill", "zone", zone, "retry", retry ? true : null);
    }

    @Override
    String describe(JsonNode result) {
      return "%s of %s is asked for. If the zone is served now, that goes on meanwhile."
          .formatted(retry ? "The next transaction" : "A full copy", zone);
    }
  }

  @Command(name = "trace", description = "Show which islands have confirmed a serial.")
  static final class Trace extends Order {
    @Parameters(index = "0", paramLabel = "ZONE", description = "Its origin sees every island.")
    private String zone = "";

    @Parameters(index = "1", paramLabel = "SERIAL", description = "One in the history kept.")
    private String serial = "";

    @Override
    JsonNode send() throws IOException {
      return get("trace", "zone", zone, "serial", serial);
    }

    @Override
    String describe(JsonNode result) {
      return "confirmed: %s\nwaiting:   %s"
          .formatted(list(result.path("confirmed")), list(result.path("waiting")));
    }
  }

  @Command(
      name = "ticket-limit",
      description =
          "Show or set how many tickets one address may have pending, and how many names may be fetched on demand.")
  static final class TicketLimit extends Order {
    @Parameters(arity = "0..1", paramLabel = "COUNT", description = "The new limit.")
    private @Nullable Long limit;

    @Option(
        names = "--names",
        paramLabel = "COUNT",
        description = "The most names held or awaited on demand.")
    private @Nullable Long names;

    @Override
    JsonNode send() throws IOException {
      if (names != null) {
        post("ticket-limit", "names", names);
      }
      return limit == null ? get("ticket-limit") : post("ticket-limit", "per_address", limit);
    }

    @Override
    String describe(JsonNode result) {
      return "One address may have %s tickets pending. %s of at most %s names are held or awaited on demand."
          .formatted(result.path("per_address"), result.path("names_used"), result.path("names"));
    }
  }
}
