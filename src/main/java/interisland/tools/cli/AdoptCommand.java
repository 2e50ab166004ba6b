package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.tools.client.ApiException;
import java.io.Console;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland adopt}. */
@Command(
    name = "adopt",
    description =
        "Say what would be lost, and take the new history of a restored or rebuilt island. At a terminal it asks first. Elsewhere it loses nothing without --accept-loss.")
final class AdoptCommand extends Order {
  private static final int MAX_LISTS = 5;

  @Parameters(paramLabel = "ORIGIN", description = "The island that the alarm names.")
  private String origin = "";

  @Option(names = "--dry-run", description = "Only say what would be lost.")
  private boolean dryRun;

  @Option(names = "--accept-loss", description = "Go ahead without asking, whatever is lost.")
  private boolean acceptLoss;

  @Override
  JsonNode send() throws IOException {
    JsonNode loss = get("adopt", "island", origin);
    if (dryRun) {
      return loss;
    }
    for (int attempt = 1; ; attempt++) {
      requireConsent(loss);
      // A gateway that still runs 0.5.0 neither gives nor takes this.
      String listed = loss.path("listed").asString(null);
      try {
        return post("adopt", "island", origin, "listed", listed);
      } catch (ApiException refusal) {
        if (refusal.status() != HttpURLConnection.HTTP_CONFLICT || attempt == MAX_LISTS) {
          throw refusal;
        }
        output.note("Nothing was adopted, because that list is out of date.");
        loss = get("adopt", "island", origin);
      }
    }
  }

  private void requireConsent(JsonNode loss) {
    output.note(describeLoss(loss));
    Console terminal = acceptLoss ? null : System.console();
    if (terminal != null && terminal.isTerminal()) {
      String answer = terminal.readLine("Adopt the history of %s? [y/N] ", origin);
      if (answer == null || !answer.strip().matches("(?i)y(es)?")) {
        throw new Refusal(Refusal.Reason.CONFLICT, "nothing was adopted");
      }
    } else if (!acceptLoss && !loss.path("zones").isEmpty()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "nothing was adopted, because changes may be lost: save them, and add --accept-loss");
    }
  }

  @Override
  String describe(JsonNode result) {
    return dryRun
        ? describeLoss(result)
        : "The history of %s is adopted. Its zones are replaced as their copies arrive."
            .formatted(origin);
  }

  private String describeLoss(JsonNode loss) {
    JsonNode zones = loss.path("zones");
    if (zones.isEmpty()) {
      return "Adopting the history of %s loses nothing that is held here.".formatted(origin);
    }
    return """
        Adopting the history of %s removes %s zone(s) here, and can undo changes in %s. %s lose nothing.
        %s
        `interisland history ZONE --after SERIAL` lists a whole zone's changes. %s"""
        .formatted(
            origin,
            loss.path("removed"),
            loss.path("replaced"),
            loss.path("intact"),
            Output.table(zones, AdoptCommand::row, "ZONE", "SERIAL", "NAMES", "HELD", "LOST"),
            loss.hasNonNull("listed")
                ? "Adopting keeps a copy of each of these zones, which `interisland discarded list` shows."
                : "This gateway's version keeps no copy, so save each whole zone first with `interisland zone export ZONE`.");
  }

  private static List<String> row(JsonNode zone) {
    return List.of(
        Output.cell(zone, "zone"),
        Output.cell(zone, "serial"),
        Output.cell(zone, "names"),
        zone.path("whole").asBoolean() ? "whole" : "partly",
        lost(zone));
  }

  private static String lost(JsonNode zone) {
    if (zone.path("removed").asBoolean()) {
      return "the zone";
    }
    if (!zone.hasNonNull("lost_transactions")) {
      return "any change that the origin no longer has";
    }
    return zone.path("lost_transactions")
        + " transaction(s)"
        + (zone.hasNonNull("kept_serial") ? " after serial " + zone.path("kept_serial") : "");
  }
}
