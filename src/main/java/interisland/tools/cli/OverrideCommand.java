package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.dns.Name;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland override}. */
@Command(
    name = "override",
    description = "Give this island's hosts another answer for a name, such as a time server's.",
    subcommands = {
      OverrideCommand.Put.class,
      OverrideCommand.Remove.class,
      OverrideCommand.Show.class
    })
final class OverrideCommand {
  private OverrideCommand() {}

  /** Every order ends by showing the overrides. */
  abstract static class Listing extends Order {
    JsonNode set(String name, List<String> records) throws IOException {
      byte[] body = Json.MAPPER.writeValueAsBytes(records);
      return upload(out -> out.write(body), "overrides/set", "name", name);
    }

    @Override
    String describe(JsonNode result) {
      JsonNode records = result.path("overrides");
      return records.isEmpty()
          ? "No overrides."
          : records.valueStream().map(JsonNode::asString).collect(Collectors.joining("\n"));
    }
  }

  @Command(name = "set", description = "Answer a name with these records alone.")
  static final class Put extends Listing {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name = "";

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "RECORD",
        description = "A type and its data, in quotes: 'A 10.4.0.123'.")
    private List<String> records = List.of();

    @Option(
        names = "--ttl",
        converter = Converters.Seconds.class,
        paramLabel = "SECONDS",
        description = "Default: 300.")
    private long ttlS = 300;

    @Override
    JsonNode send() throws IOException {
      String head = Name.of(name) + " " + ttlS + " IN ";
      return set(name, records.stream().map(record -> head + record).toList());
    }
  }

  @Command(name = "remove", description = "Answer a name from its zone again.")
  static final class Remove extends Listing {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    JsonNode send() throws IOException {
      return set(name, List.of());
    }
  }

  @Command(name = "list", description = "Show the overrides.")
  static final class Show extends Listing {
    @Override
    JsonNode send() throws IOException {
      return get("overrides");
    }
  }
}
