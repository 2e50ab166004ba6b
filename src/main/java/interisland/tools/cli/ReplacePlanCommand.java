package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.tools.client.Wording;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland plan replace}. */
@Command(name = "replace", description = "Replace the contact plan, for the whole federation.")
final class ReplacePlanCommand extends PartyCommands.Change {
  @Parameters(paramLabel = "FILE", description = "A plan: ours (*.toml), HDTN's (*.json) or ION's.")
  private Path file = Path.of("");

  @Option(names = "--start", paramLabel = "TIME", description = PlanCommand.START)
  private @Nullable Instant start;

  @Option(
      names = "--force",
      description = "Take a plan that leaves a party with no way to or from here.")
  private boolean force;

  @Override
  JsonNode send() throws IOException {
    List<Party> parties = PartyCommands.federation(this).parties();
    List<Contact> contacts = PlanCommand.read(file, parties, start, output);
    JsonNode status = target.authorized().get("/v1/status").body();
    String self = status.path("island").asString();
    long now = Instant.parse(status.path("time").asString()).toEpochMilli();
    Routes routes = new Routes(contacts);
    List<String> cutOff =
        parties.stream()
            .filter(party -> party.kind() != Party.Kind.AGENT)
            .map(Party::name)
            .filter(party -> routes.roundTrip(self, party, now).isEmpty())
            .toList();
    if (!cutOff.isEmpty() && !force) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "%s has no contacts to come that lead from %s to %s and back, so they would not learn of it. Use --force if that is meant"
              .formatted(file, self, String.join(", ", cutOff)));
    }
    done = "The plan of " + Wording.count(contacts.size(), "contact") + " is in force";
    return change(new Federation(List.of(), contacts), "plan");
  }
}
