package interisland.simulation;

import interisland.dns.Name;
import interisland.origin.update.Transaction;
import interisland.ticket.Question;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * An island delegates one child after another, each with a DS set, and adds its zone. Other islands
 * hold the parent whole, and lag. A confirmed answer must never deny a set that was saved before it
 * was asked for.
 */
final class Delegating implements Story {
  private static final int MOST_CHILDREN = 8;

  private record Asked(Site site, Question question, String id) {}

  private final SideZones zones;
  private final Site home;
  private final Name parent;
  private final List<Name> saved = new ArrayList<>();
  private final List<Asked> pending = new ArrayList<>();
  private int children;

  Delegating(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    parent = SideZones.name("signed", home);
  }

  @Override
  public void order() {
    if (zones.require(home, parent, 1) && children < MOST_CHILDREN) {
      zones.changeSubscription(parent);
      zones.desk(home).ifPresent(this::delegate);
    }
  }

  private void delegate(Machine machine) {
    Name child = Workload.below("c" + children++, parent);
    var cut =
        Stream.of("NS ns.nowhere.", "DS 1 13 2 " + "ab".repeat(32))
            .map(data -> RecordText.parse(child + " 300 IN " + data))
            .toList();
    zones.referee.expect(
        machine,
        machine.gateway().updater().apply(List.of(new Transaction(parent, List.of(), cut))),
        result -> {
          if (result.refusal() == null) {
            saved.add(child);
            var _ = zones.require(home, child, 1);
            zones.world.sites().forEach(site -> confirm(site, child));
          }
        });
  }

  @Override
  public void use() {
    if (saved.isEmpty() || zones.random.nextInt(8) == 0) {
      order();
    } else {
      confirm(zones.pick(zones.world.sites()), saved.getLast());
    }
    collect();
  }

  private void confirm(Site site, Name child) {
    Machine machine = zones.desk(site).orElse(null);
    if (machine == null) {
      return;
    }
    Question question = new Question(child, Type.DS, true);
    zones.referee.expect(
        machine,
        machine.gateway().fence().read(),
        view -> {
          Answer answer = Hosts.lookUp(machine, view.zones(), question);
          if (question.isMissedBy(answer, site.name())) {
            zones.referee.expect(
                machine,
                machine.gateway().desk().issue(SideZones.HOST, child, Type.DS, true),
                ticket -> pending.add(new Asked(site, question, ticket.id())));
          } else {
            judge(machine, answer);
          }
        });
  }

  @Override
  public void collect() {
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
        answer.status() != Answer.Status.NODATA || zones.hasRestored(),
        Invariant.CONFIRMED_DS_IS_NOT_DENIED,
        () -> machine + " confirms that " + answer.last() + " has no DS set");
  }

  @Override
  public Optional<String> owed() {
    collect();
    return pending.stream()
        .filter(_ -> !zones.hasRestored())
        .findFirst()
        .map(asked -> asked + " is never answered");
  }
}
