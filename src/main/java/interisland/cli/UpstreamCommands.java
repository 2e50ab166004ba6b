package interisland.cli;

import interisland.client.ApiClient;
import interisland.client.Wording;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands about ordinary primaries and secondaries. */
final class UpstreamCommands {
  static final String ADDRESS =
      "Its IP address, and its port unless that is 53: 192.0.2.1 or [2001:db8::1]:5353.";

  private UpstreamCommands() {}

  /** An order that may carry a TSIG key. */
  abstract static class Keyed extends Order {
    @Option(names = "--key", paramLabel = "NAME", description = "A TSIG key of the secrets file.")
    @Nullable String key;

    @Option(
        names = "--key-file",
        paramLabel = "FILE",
        description = "Holds a new key, as tsig-keygen writes it or as algorithm:name:base64.")
    private @Nullable Path keyFile;

    ApiClient.Body keyText() throws IOException {
      byte[] text = keyFile == null ? new byte[0] : Files.readAllBytes(keyFile);
      return out -> out.write(text);
    }
  }

  @Command(
      name = "primary",
      description = "Copy zones from an ordinary DNS server.",
      subcommands = {Follow.class, Unfollow.class, ListPrimaries.class})
  static final class Primary {}

  @Command(
      name = "add",
      description = "Follow a zone, or change its primary, and wait for the first check.")
  static final class Follow extends Keyed {
    private static final Duration POLL = Duration.ofMillis(200);

    @Parameters(index = "0", paramLabel = "ZONE")
    private String zone = "";

    @Parameters(index = "1", paramLabel = "ADDRESS", description = ADDRESS)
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

    private boolean failed;

    @Override
    JsonNode send() throws IOException {
      var _ =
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
      output.note("Waiting for " + address + ". The island goes on if you stop this command.");
      while (true) {
        JsonNode row = get("primaries", "zone", zone).path("zones").path(0);
        failed = row.isMissingNode() || row.hasNonNull("trouble");
        if (failed || row.hasNonNull("serial")) {
          return row;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }

    @Override
    public Integer call() throws IOException {
      int status = super.call();
      return failed ? Main.FAILED : status;
    }

    @Override
    String describe(JsonNode row) {
      return failed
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
      return zone + " is no longer followed" + (drop ? ", or served." : ". What was copied stays.");
    }
  }

  @Command(name = "list", description = "Show each followed zone's serial, age and trouble.")
  static final class ListPrimaries extends Order {
    @Override
    JsonNode send() throws IOException {
      return get("primaries");
    }

    @Override
    String describe(JsonNode result) {
      List<List<String>> rows =
          new ArrayList<>(
              List.of(List.of("ZONE", "PRIMARY", "KEY", "CATALOG", "SERIAL", "AGE", "TROUBLE")));
      for (JsonNode row : result.path("zones")) {
        rows.add(
            List.of(
                text(row, "zone"),
                text(row, "address"),
                text(row, "key"),
                row.path("catalog").asBoolean() ? "(is one)" : text(row, "member_of"),
                text(row, "serial"),
                row.hasNonNull("age_s") ? Wording.span(row.path("age_s").asDouble()) : "-",
                text(row, "trouble")));
      }
      return Output.table(rows);
    }
  }

  @Command(
      name = "secondary",
      description = "Send NOTIFY to ordinary DNS servers that follow this island.",
      subcommands = {AddSecondary.class, RemoveSecondary.class, ListSecondaries.class})
  static final class Secondaries {}

  @Command(name = "add", description = "Notify a server, or change its zones or key.")
  static final class AddSecondary extends Keyed {
    @Parameters(index = "0", paramLabel = "ADDRESS", description = ADDRESS)
    private String address = "";

    @Parameters(
        index = "1..*",
        paramLabel = "PATTERN",
        description = "Its zones, such as earth. or '*.earth.'. Default: all.")
    private List<String> patterns = new ArrayList<>();

    @Override
    JsonNode send() throws IOException {
      return upload(
          keyText(),
          "secondaries/add",
          "address",
          address,
          "key",
          key,
          "patterns",
          patterns.isEmpty() ? null : String.join(",", patterns));
    }

    @Override
    String describe(JsonNode result) {
      return secondaries(result);
    }
  }

  @Command(
      name = "remove",
      description = "Stop notifying a server. Its key still allows transfers.")
  static final class RemoveSecondary extends Order {
    @Parameters(paramLabel = "ADDRESS", description = ADDRESS)
    private String address = "";

    @Override
    JsonNode send() throws IOException {
      return post("secondaries/remove", "address", address);
    }

    @Override
    String describe(JsonNode result) {
      return secondaries(result);
    }
  }

  @Command(name = "list", description = "Show the servers that are notified.")
  static final class ListSecondaries extends Order {
    @Override
    JsonNode send() throws IOException {
      return get("secondaries");
    }

    @Override
    String describe(JsonNode result) {
      return secondaries(result);
    }
  }

  private static String secondaries(JsonNode result) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("SECONDARY", "KEY", "ZONES")));
    for (JsonNode row : result.path("secondaries")) {
      rows.add(List.of(text(row, "address"), text(row, "key"), Order.list(row.path("patterns"))));
    }
    return Output.table(rows);
  }

  static String text(JsonNode row, String field) {
    return row.hasNonNull(field) ? row.path(field).asString() : "-";
  }
}
