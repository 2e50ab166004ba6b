package interisland.replication.partial;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Chooses what a whole replica keeps as it turns partial. Any thread may call. */
final class KeptNames {
  private KeptNames() {}

  /** The held names, and those of the zone to which their aliases now lead. */
  static List<Name> of(Zones zones, Name apex, List<Name> held) {
    Zone whole = requireNonNull(zones.get(apex));
    Set<Name> kept = new LinkedHashSet<>(held);
    List<Name> links = held;
    for (int depth = 0; depth < ReplyWriter.MAX_ALIAS_DEPTH; depth++) {
      List<Name> targets = new ArrayList<>();
      for (Name name : links) {
        Name target = ReplyWriter.target(name, requireNonNull(whole.verdict(name)));
        if (target != null && whole.equals(zones.enclosing(target)) && kept.add(target)) {
          targets.add(target);
        }
      }
      links = targets;
    }
    return List.copyOf(kept);
  }
}
