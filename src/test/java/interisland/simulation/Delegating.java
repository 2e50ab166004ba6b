package interisland.simulation;

import interisland.dns.Name;
import interisland.origin.update.Transaction;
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

  private final SideZones zones;
  private final Site home;
  private final Name parent;
  private final List<Name> saved = new ArrayList<>();
  private final Confirmations confirmations;
  private int children;

  Delegating(SideZones zones) {
    this.zones = zones;
    confirmations =
        new Confirmations(
            zones, Type.DS, Answer.Status.NODATA, Invariant.CONFIRMED_DS_IS_NOT_DENIED);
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
            zones.world.sites().forEach(site -> confirmations.confirm(site, child));
          }
        });
  }

  @Override
  public void use() {
    if (saved.isEmpty() || zones.random.nextInt(8) == 0) {
      order();
    } else {
      confirmations.confirm(zones.pick(zones.world.sites()), saved.getLast());
    }
    collect();
  }

  @Override
  public void collect() {
    confirmations.collect();
  }

  @Override
  public Optional<String> owed() {
    return confirmations.owed();
  }
}
