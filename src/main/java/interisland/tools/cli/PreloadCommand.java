package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.dns.Name;
import interisland.node.admin.OutsideRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland preload}. */
@Command(
    name = "preload",
    description = "Fetch a list of names now, and hold them until `names drop`.")
final class PreloadCommand extends Order {
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final int SHOWN = 5;

  private record Tally(int held, List<String> pending, List<String> refused) {}

  @Parameters(
      paramLabel = "FILE",
      description =
          "Names or URLs, alone or beside counts, ranks or addresses; # starts a comment.")
  private Path file = Path.of("");

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait this long for all to be held.")
  private long waitS;

  @Option(names = "--for-now", description = "Let the names go when unused, as a miss's names do.")
  private boolean forNow;

  @Override
  JsonNode send() throws IOException {
    List<String> pending =
        NameList.read(file, text -> output.note("warning: " + text)).stream()
            .map(Name::toString)
            .toList();
    int total = pending.size();
    List<String> refused = new ArrayList<>();
    long began = System.nanoTime();
    while (true) {
      pending = ask(pending, refused);
      if (pending.isEmpty() || Duration.ofNanos(System.nanoTime() - began).toSeconds() >= waitS) {
        break;
      }
      output.note("Waiting for " + pending.size() + " of " + total + " names");
      LockSupport.parkNanos(POLL.toNanos());
    }

    return Json.MAPPER.valueToTree(
        new Tally(total - pending.size() - refused.size(), pending, refused));
  }

  @Override
  int exitStatus(JsonNode tally) {
    return !tally.path("refused").isEmpty()
        ? Main.FAILED
        : tally.path("pending").isEmpty() ? 0 : Main.PENDING;
  }

  /** Returns the names that are still pending. */
  private List<String> ask(List<String> names, List<String> refused) throws IOException {
    List<String> pending = new ArrayList<>();
    for (int from = 0; from < names.size(); from += OutsideRoutes.MAX_PRELOAD_NAMES) {
      byte[] body =
          Json.MAPPER.writeValueAsBytes(
              names.subList(from, Math.min(names.size(), from + OutsideRoutes.MAX_PRELOAD_NAMES)));
      JsonNode reply = upload(out -> out.write(body), "preload", "for_now", forNow ? true : null);
      reply.path("pending").forEach(name -> pending.add(name.asString()));
      reply.path("refused").forEach(name -> refused.add(name.asString()));
    }
    return pending;
  }

  @Override
  String describe(JsonNode tally) {
    String text =
        "%d held, %d pending, %d refused."
            .formatted(
                tally.path("held").asInt(),
                tally.path("pending").size(),
                tally.path("refused").size());
    if (!tally.path("pending").isEmpty()) {
      text +=
          "\nThose pending are asked for in the next contact. Run this again to see them arrive.";
    }
    if (!tally.path("refused").isEmpty()) {
      List<String> some =
          tally.path("refused").valueStream().limit(SHOWN).map(JsonNode::asString).toList();
      text += "\nNo island can fetch, among others: " + String.join(", ", some);
    }
    return text;
  }
}
