package interisland.tools.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** {@code interisland accept-clocks}. */
@Command(
    name = "accept-clocks",
    description = "Take the clocks of most gateways as right, after they were corrected.")
final class AcceptClocksCommand extends Order {
  @Override
  JsonNode send() throws IOException {
    return post("clocks/accept");
  }

  @Override
  String describe(JsonNode result) {
    return "The island's time is " + result.path("time").asString() + ".";
  }
}
