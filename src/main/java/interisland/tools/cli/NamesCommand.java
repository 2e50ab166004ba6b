package interisland.tools.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland names}. */
@Command(
    name = "names",
    description = "List or drop the names that this island holds on demand.",
    subcommands = {NamesListCommand.class, NamesCommand.Drop.class})
final class NamesCommand {
  static final String UNDER = "The names at and below this one; '.' for all.";
  static final String ABSENT = "Only those that do not exist, as junk mostly does not.";

  private NamesCommand() {}

  @Command(
      name = "drop",
      description = "Stop holding names, preloaded ones too. A later lookup fetches them again.")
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
