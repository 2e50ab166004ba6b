package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.tools.client.ApiException;
import interisland.tools.client.KeptBody;
import interisland.tools.client.Wording;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland update}. */
@Command(name = "update", description = "Change an island's own zones.")
final class SendUpdatesCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "JSON Lines, one transaction a line; - for standard input.")
  private @Nullable String file;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "In place of FILE: the zone of one transaction.")
  private @Nullable String zone;

  @Option(
      names = "--delete",
      paramLabel = "RECORD",
      description = "A record to delete. Deletions come first.")
  private List<String> deletes = new ArrayList<>();

  @Option(
      names = "--add",
      paramLabel = "RECORD",
      description = "A record to add: 'www.earth. 300 IN A 10.0.0.1'.")
  private List<String> adds = new ArrayList<>();

  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    UpdateCalls.Again again =
        file == null ? this::transactions : UpdateCalls.whileUnchanged(Path.of(file));
    try (InputStream transactions = transactions()) {
      UpdateCalls calls = new UpdateCalls(target.authorized());
      JsonNode result =
          file == null || (!file.equals("-") && Files.isRegularFile(Path.of(file)))
              ? calls.send(transactions::transferTo, again, 0)
              : sendInParts(calls, new UpdateStream(transactions));
      output.result(result, () -> describe(result));
      return 0;
    } catch (ApiException refused) {
      output.note("interisland: " + refused.getMessage());
      output.result(refused.body(), () -> describe(refused.body()));
      return Main.FAILED;
    }
  }

  /** A call begins only once the one before has succeeded, so nothing after a bad line is saved. */
  private JsonNode sendInParts(UpdateCalls calls, UpdateStream stream) throws IOException {
    try {
      JsonNode result;
      // An empty input makes one call too.
      var _ = stream.awaitMore();
      do {
        KeptBody part = new KeptBody(stream);
        result = calls.send(part, part::again, stream.linesBefore());
      } while (stream.awaitMore());
      return result;
    } catch (ApiException refused) {
      throw refused;
    } catch (IOException e) {
      if (calls.applied() > 0) {
        output.note(
            "interisland: at least "
                + Wording.count(calls.applied(), "transaction")
                + " had been saved");
      }
      throw e;
    }
  }

  private InputStream transactions() throws IOException {
    boolean hasRecords = !adds.isEmpty() || !deletes.isEmpty();
    if (file != null && zone == null && !hasRecords) {
      if (Files.isDirectory(Path.of(file))) {
        throw new Refusal(Refusal.Reason.INVALID, file + " is a folder");
      }
      if (file.equals("-")) {
        return System.in;
      }
      // Only the older class can tell how much waits in a named pipe.
      return Files.isReadable(Path.of(file))
          ? new FileInputStream(file)
          : Files.newInputStream(Path.of(file));
    }
    if (file == null && zone != null && hasRecords) {
      return new ByteArrayInputStream(
          Json.MAPPER.writeValueAsBytes(
              new TreeMap<>(Map.of("zone", zone, "delete", deletes, "add", adds))));
    }
    throw new Refusal(Refusal.Reason.INVALID, "give a FILE, or else --zone with --add or --delete");
  }

  private static String describe(JsonNode result) {

    StringBuilder text =
        new StringBuilder(
            "Saved " + Wording.count(result.path("applied").asLong(0), "transaction") + ".");
    result
        .path("serials")
        .forEachEntry(
            (apex, serial) -> text.append("\n%s is at serial %s".formatted(apex, serial)));
    return text.toString();
  }
}
