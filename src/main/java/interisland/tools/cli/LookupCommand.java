package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.tools.client.ApiClient;
import interisland.tools.client.Wording;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland lookup}. */
@Command(name = "lookup", description = "Look up a name, or collect the answer to a ticket.")
final class LookupCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(index = "0", arity = "0..1", paramLabel = "NAME")
  private @Nullable String name;

  @Parameters(index = "1", arity = "0..1", paramLabel = "TYPE", description = "Default: A.")
  private String type = "A";

  @Option(
      names = "--ticket",
      paramLabel = "ID",
      description = "Collect this ticket, in place of NAME.")
  private @Nullable String ticket;

  @Option(names = "--wait", description = "After a miss, wait until its ticket is answered.")
  private boolean waits;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Wait no longer than this.")
  private double timeoutSeconds = Double.POSITIVE_INFINITY;

  @Option(names = "--confirm", description = "Ask the origin about a name that a replica lacks.")
  private boolean confirms;

  @Option(
      names = "--explain",
      description = "Say why the name does or does not resolve, and fetch nothing.")
  private boolean explains;

  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ApiClient island = target.anonymous();
    if (explains) {
      JsonNode explanation = island.get(explanationPath()).body();
      output.result(explanation, () -> Wording.explanation(explanation));
      return 0;
    }
    JsonNode first = island.get(firstPath()).body();
    JsonNode answer = waits && isPending(first) ? await(island, first) : first;
    output.result(answer, () -> Wording.answer(answer));
    if (answer.path("status").asString("").equals("refused")) {
      throw new IOException(answer.path("error").asString("the name cannot be fetched"));
    }
    return isPending(answer) ? Main.PENDING : 0;
  }

  private String explanationPath() {
    if (name == null || ticket != null || waits || confirms) {
      throw Refusal.invalid("--explain takes a name, and none of --ticket, --wait and --confirm");
    }
    return Order.path("/v1/explain", "name", name, "type", type);
  }

  private String firstPath() {
    if (name != null && ticket == null) {
      return "/v1/lookup?name=%s&type=%s%s"
          .formatted(
              ApiClient.escape(name), ApiClient.escape(type), confirms ? "&confirm=true" : "");
    }
    if (ticket != null && name == null) {
      return ticketPath(ticket);
    }
    throw new Refusal(Refusal.Reason.INVALID, "give a name to look up, or else --ticket ID");
  }

  /** A ticket outlives any restart, so an island that is down is no reason to give up. */
  private JsonNode await(ApiClient island, JsonNode pending)
      throws IOException, InterruptedException {
    output.note(Wording.answer(pending));
    String path = ticketPath(pending.path("ticket").asString());
    long began = System.nanoTime();
    JsonNode latest = pending;
    boolean reachable = true;
    while (isPending(latest) && (double) (System.nanoTime() - began) / 1e9 < timeoutSeconds) {
      Thread.sleep(POLL);
      try {
        latest = island.get(path).body();
        reachable = true;
      } catch (ConnectException e) {
        if (reachable) {
          output.note("; still waiting, though " + e.getMessage());
        }
        reachable = false;
      }
    }
    return latest;
  }

  private static String ticketPath(String id) {
    return "/v1/tickets/" + ApiClient.escape(id);
  }

  private static boolean isPending(JsonNode answer) {
    return answer.path("status").asString("").equals("pending") || answer.has("awaiting");
  }
}
