package interisland.tools.cli;

import static interisland.tools.cli.Output.cell;

import interisland.tools.client.Wording;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland primary}. */
@Command(
    name = "primary",
    description = "Copy zones from an ordinary DNS server.",
    subcommands = {
      PrimaryCommands.Follow.class,
      PrimaryCommands.Unfollow.class,
      PrimaryCommands.Show.class
    })
final class PrimaryCommands {
  private PrimaryCommands() {}

  @Command(
      name = "add",
      description = "Follow a zone, or change its primary, and wait for the first check.")
  static final class Follow extends KeyedOrder {
    private static final Duration POLL = Duration.ofMillis(100);

    @Parameters(index = "0", paramLabel = "ZONE")
    private String zone = "";

    @Parameters(index = "1", paramLabel = "ADDRESS", description = KeyedOrder.ADDRESSES)
    private String address = "";

    @Option(
        names = "--catalog",
        description = "The zone is a catalog (RFC 9432): follow its members.")
    private boolean catalog;

    @Option(
        names = "--stale-after",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = "Its staleness bound. Default: 2 days.")
    private @Nullable Long staleAfterS;

    @Override
    JsonNode send() throws IOException {
      JsonNode taken =
          upload(
              keyText(),
              "primaries/add",
              "zone",
              zone,
              "address",
              address,
              "key",
              key,
              "catalog",
              catalog,
              "stale_after_s",
              staleAfterS);
      if (awaitsResume(taken)) {
        return taken;
      }
      output.note("Waiting for " + address + ". The island goes on if you stop this command.");
      while (true) {
        JsonNode row = get("primaries", "zone", zone).path("zones").path(0);
        if (failed(row) || row.hasNonNull("serial")) {
          return row;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }

    @Override
    int exitStatus(JsonNode row) {
      return failed(row) ? Main.FAILED : 0;
    }

    private static boolean awaitsResume(JsonNode result) {
      return result.path("awaits_resume").asBoolean(false);
    }

    private static boolean failed(JsonNode row) {
      return row.isMissingNode() || row.hasNonNull("trouble");
    }

    @Override
    String describe(JsonNode row) {
      if (awaitsResume(row)) {
        return "%s will follow %s after `interisland resume`. Its names miss until that server confirms them."
            .formatted(zone, address);
      }
      return failed(row)
          ? "%s was not copied from %s: %s. The island keeps trying."
              .formatted(zone, address, row.path("trouble").asString("it was removed"))
          : "%s follows %s, and is at serial %d."
              .formatted(row.path("zone").asString(), address, row.path("serial").asLong());
    }
  }

  @Command(name = "remove", description = "Stop following. The zone stays, and takes updates here.")
  static final class Unfollow extends Order {
    @Parameters(paramLabel = "ZONE")
    private String zone = "";

    @Option(names = "--drop", description = "Remove the zone too, from every island.")
    private boolean drop;

    @Override
    JsonNode send() throws IOException {
      return post("primaries/remove", "zone", zone, "drop", drop);
    }

    @Override
    String describe(JsonNode result) {
      return zone
          + " is no longer followed"
          + (drop ? ", or served." : ". What was copied stays.")
          + (result.has("raised_to")
              ? "\nThis island was once restored, so its serial is now %s. To follow a primary again, first raise the serial there above that."
                  .formatted(result.path("raised_to"))
              : "");
    }
  }

  @Command(name = "list", description = "Show each followed zone's serial, age and trouble.")
  static final class Show extends Order {
    @Override
    JsonNode send() throws IOException {
      return get("primaries");
    }

    @Override
    String describe(JsonNode result) {
      return Output.table(
          result.path("zones"),
          row ->
              List.of(
                  cell(row, "zone"),
                  cell(row, "address"),
                  cell(row, "key"),
                  row.path("catalog").asBoolean() ? "(is one)" : cell(row, "member_of"),
                  cell(row, "serial"),
                  row.hasNonNull("age_s") ? Wording.span(row.path("age_s").asDouble()) : "-",
                  cell(row, "trouble")),
          "ZONE",
          "PRIMARY",
          "KEY",
          "CATALOG",
          "SERIAL",
          "AGE",
          "TROUBLE");
    }
  }
}
