package interisland.tools.cli;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Json;
import interisland.base.health.PlainText;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/**
 * Where a command prints: its result to standard output, as text or JSON, and notes to the error
 * stream.
 */
final class Output {
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  void result(Object value, Supplier<String> text) {
    requireNonNull(spec).commandLine().getOut().println(wording(value, text));
  }

  /** What {@link #result} prints. */
  String wording(Object value, Supplier<String> text) {
    return PlainText.lines(json ? Json.MAPPER.writeValueAsString(value) : text.get());
  }

  void note(String text) {
    requireNonNull(spec).commandLine().getErr().println(PlainText.lines(text));
  }

  /** A heading, and a row for each item of an array. */
  static String table(JsonNode items, Function<JsonNode, List<String>> row, String... heading) {
    return table(Stream.concat(Stream.of(List.of(heading)), items.valueStream().map(row)).toList());
  }

  /** A field for a table's cell. */
  static String cell(JsonNode item, String field) {
    return item.hasNonNull(field) ? item.path(field).asString() : "-";
  }

  /** Rows of cells, with each column as wide as its widest. */
  static String table(List<List<String>> rows) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int i = 0; i < row.size() - 1; i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        i -> row.get(i) + " ".repeat(Math.max(0, widths[i] - row.get(i).length())))
                    .collect(Collectors.joining("  "))
                    .stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
