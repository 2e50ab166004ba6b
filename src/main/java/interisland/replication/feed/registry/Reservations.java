package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.replication.feed.wire.Context;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * A zone whose first copy has failed is <em>reserved</em>: awaited, like one that has come with its
 * suffix. Unlike a caveat, that also keeps back a delegation, and islands of 0.6 heed it. But every
 * name there misses, so it lasts only while the zone above has none. The state loop owns it.
 */
public final class Reservations {
  /** Each awaited zone has a claim, and a full review of those looks at them all. */
  private static final int MAX_AWAITED = 10_000;

  private static final int MAX_CHANGES_READ = 10_000;

  private final Context context;
  private final Tenures tenures;

  /** The reserved zones whose names the zone above may have gained in this log entry. */
  private final NavigableSet<Name> suspect = new TreeSet<>();

  Reservations(Context context, Tenures tenures) {
    this.context = context;
    this.tenures = tenures;
  }

  /** Whether a zone that is not here needs {@link #add}, and there is room for that. */
  public boolean mayAdd(Name apex) {
    return context.zone(apex) == null
        && !tenures.awaited().containsKey(apex)
        && tenures.awaited().size() < MAX_AWAITED
        && context.island().equals(tenures.deeds().holder(apex))
        && !isServedAbove(apex);
  }

  public void add(Name apex) {
    tenures.await(apex, Papers.Promise.partOfZoneAt(context.island()), null);
  }

  /** Notes a transaction of one of our zones. */
  public void committed(Name apex, Ledger.Owners owners) {
    Zone zone = tenures.awaited().isEmpty() ? null : context.zone(apex);
    if (zone == null || !tenures.isCurrent(zone)) {
      return;
    }
    Set<Name> changed = owners.upTo(MAX_CHANGES_READ);
    if (changed.size() >= MAX_CHANGES_READ) {
      replaced(apex);
      return;
    }
    for (Name owner : changed) {
      if (owner.isWildcard()) {
        replaced(owner.parent());
      } else if (Admission.has(zone.at(owner), Type.DNAME)) {
        replaced(owner);
      }
      Stream.iterate(owner, name -> name.length() > apex.length(), Name::parent)
          .filter(tenures::isReserved)
          .forEach(suspect::add);
    }
  }

  /** Notes that any name at or below this one may have changed. */
  public void replaced(Name top) {
    tenures.awaited().tailMap(top).keySet().stream()
        .takeWhile(apex -> apex.isWithin(top))
        .filter(tenures::isReserved)
        .forEach(suspect::add);
  }

  /** Ends the reservations whose names the zone above has gained, and gives their apexes. */
  public List<Name> endServed() {
    if (suspect.isEmpty()) {
      return List.of();
    }
    List<Name> served =
        suspect.stream().filter(apex -> tenures.isReserved(apex) && isServedAbove(apex)).toList();
    suspect.clear();
    served.forEach(tenures::endWait);
    return served;
  }

  /** Whether the zone above has these names itself, or from a resolver. */
  private boolean isServedAbove(Name apex) {
    // A reserved zone's own claim hides the zone above.
    boolean hides = tenures.isReserved(apex) && tenures.deeds().at(apex) == null;
    Zone above = context.editor().snapshot().enclosing(hides ? apex.parent() : apex);
    return above != null && tenures.isCurrent(above) && (!above.whole() || answers(above, apex));
  }

  /** Whether a zone has a name that it does not delegate, or a wildcard or a DNAME for it. */
  private static boolean answers(Zone zone, Name name) {
    if (zone.exists(name)) {
      return !Admission.has(zone.at(name), Type.NS);
    }
    Name encloser = name;
    while (!encloser.equals(zone.apex()) && !zone.exists(encloser)) {
      encloser = encloser.parent();
    }
    Name wildcard = Name.of(encloser.equals(Name.ROOT) ? "*." : "*." + encloser);
    return Admission.has(zone.at(encloser), Type.DNAME) || zone.exists(wildcard);
  }
}
