package interisland.tools.cli;

import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code interisland orders}. */
@Command(
    name = "orders",
    description = "List the latest orders, with their times and who gave them.")
final class OrdersCommand extends Order {
  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "Default: 100. The island keeps 10000.")
  private @Nullable Long limit;

  @Override
  JsonNode send() throws IOException {
    return get("orders", "limit", limit);
  }

  @Override
  String describe(JsonNode result) {
    return Output.table(
        result.path("orders"),
        row ->
            Stream.of("time", "token", "from", "order", "outcome")
                .map(field -> Output.cell(row, field))
                .toList(),
        "TIME",
        "TOKEN",
        "FROM",
        "ORDER",
        "OUTCOME");
  }
}
