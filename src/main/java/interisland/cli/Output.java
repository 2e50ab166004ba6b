package interisland.cli;

import static java.util.Objects.requireNonNull;

import interisland.codec.Json;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Where a command prints: its result to standard output, as text or JSON, and notes to the error
 * stream.
 */
final class Output {
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  void result(Object value, Supplier<String> text) {
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(json ? Json.MAPPER.writeValueAsString(value) : text.get());
  }

  void note(String text) {
    requireNonNull(spec).commandLine().getErr().println(text);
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
