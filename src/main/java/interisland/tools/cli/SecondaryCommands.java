package interisland.tools.cli;

import static interisland.tools.cli.Output.cell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland secondary}. */
@Command(
    name = "secondary",
    description = "Send NOTIFY to ordinary DNS servers that follow this island.",
    subcommands = {
      SecondaryCommands.Add.class,
      SecondaryCommands.Remove.class,
      SecondaryCommands.Show.class
    })
final class SecondaryCommands {
  private SecondaryCommands() {}

  @Command(name = "add", description = "Notify a server, or change its zones or key.")
  static final class Add extends KeyedOrder {
    @Parameters(index = "0", paramLabel = "ADDRESS", description = KeyedOrder.ADDRESS)
    private String address = "";

    @Parameters(
        index = "1..*",
        paramLabel = "PATTERN",
        description = "Its zones, such as earth. or '*.earth.'. Default: all.")
    private List<String> patterns = new ArrayList<>();

    @Option(
        names = "--no-key",
        description = "Let this one address transfer these zones without TSIG, as Unbound must.")
    private boolean noKey;

    @Override
    JsonNode send() throws IOException {
      return upload(
          keyText(),
          "secondaries/add",
          "address",
          address,
          "key",
          key,
          "no_key",
          noKey ? true : null,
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
  static final class Remove extends Order {
    @Parameters(paramLabel = "ADDRESS", description = KeyedOrder.ADDRESS)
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
  static final class Show extends Order {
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
    return Output.table(
        result.path("secondaries"),
        row ->
            List.of(
                cell(row, "address"),
                row.path("no_key").asBoolean(false) ? "not needed" : cell(row, "key"),
                Order.list(row.path("patterns"))),
        "SECONDARY",
        "KEY",
        "ZONES");
  }
}
