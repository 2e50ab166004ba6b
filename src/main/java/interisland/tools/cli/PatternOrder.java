package interisland.tools.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** An order about the zones that some patterns choose. */
abstract class PatternOrder extends Order {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATTERN",
      description = "earth. is that zone, '*.earth.' every zone below it, and '*.' all.")
  private List<String> patterns = new ArrayList<>();

  JsonNode choose(String call) throws IOException {
    return post(call, "patterns", patterns());
  }

  String patterns() {
    return String.join(",", patterns);
  }
}
