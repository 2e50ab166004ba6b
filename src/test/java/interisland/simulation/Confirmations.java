package interisland.simulation;

import interisland.dns.Name;
import interisland.ticket.Question;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lookups with {@code confirm} of what has been saved. None may end in this denial. */
final class Confirmations {
  private record Asked(Site site, Question question, String id) {}

  private final SideZones zones;
  private final int type;
  private final Answer.Status denial;
  private final Invariant invariant;
  private final List<Asked> pending = new ArrayList<>();

  Confirmations(SideZones zones, int type, Answer.Status denial, Invariant invariant) {
    this.zones = zones;
    this.type = type;
    this.denial = denial;
    this.invariant = invariant;
  }

  void confirm(Site site, Name name) {
    Machine machine = zones.desk(site).orElse(null);
    if (machine == null) {
      return;
    }
    Question question = new Question(name, type, true);
    zones.referee.expect(
        machine,
        machine.gateway().fence().read(),
        view -> {
          Answer answer = Hosts.lookUp(machine, view.zones(), question);
          if (question.isMissedBy(answer, site.name())) {
            zones.referee.expect(
                machine,
                machine.gateway().desk().issue(SideZones.HOST, name, type, true),
                ticket -> pending.add(new Asked(site, question, ticket.id())));
          } else {
            judge(machine, answer);
          }
        });
  }

  void collect() {
    for (Asked asked : pending.stream().distinct().toList()) {
      zones.desk(asked.site).ifPresent(machine -> fetch(machine, asked));
    }
  }

  private void fetch(Machine machine, Asked asked) {
    zones.referee.expect(
        machine,
        machine.gateway().counter().ticket(asked.id),
        collected -> {
          var slip = collected.slips().getFirst();
          if (slip.seq() != 0 && pending.removeIf(asked::equals) && !slip.homeless()) {
            judge(machine, Hosts.lookUp(machine, collected.zones(), asked.question));
          }
        });
  }

  private void judge(Machine machine, Answer answer) {
    zones.referee.require(
        answer.status() != denial || zones.hasRestored(),
        invariant,
        () -> machine + " confirms " + denial + " for " + answer.last());
  }

  Optional<String> owed() {
    collect();
    return pending.stream()
        .filter(_ -> !zones.hasRestored())
        .findFirst()
        .map(asked -> asked + " is never answered");
  }
}
