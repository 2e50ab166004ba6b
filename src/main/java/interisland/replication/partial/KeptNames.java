package interisland.replication.partial;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.replication.partial.serve.ReplyWriter;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses what a whole replica keeps as it turns partial. Any thread may call. */
final class KeptNames {
  private KeptNames() {}

  /** The held names, and those of the zone to which their aliases now lead. */
  static List<Name> of(Zones zones, Name apex, List<Name> held) {
    Set<Name> kept = new LinkedHashSet<>(held);
    targets(zones, List.of(apex), _ -> held).forEach(target -> kept.add(target.name()));
    return List.copyOf(kept);
  }

  /** The names of these whole zones to which the aliases that any of them holds now lead. */
  static Set<HeldName> targets(Zones zones, List<Name> apexes, Function<Name, List<Name>> held) {
    Set<Name> within = Set.copyOf(apexes);
    Set<HeldName> targets = new LinkedHashSet<>();
    for (Name apex : apexes) {
      List<HeldName> links =
          held.apply(apex).stream().map(name -> new HeldName(apex, name)).toList();
      Set<HeldName> reached = new LinkedHashSet<>();
      for (int depth = 0; depth < ReplyWriter.MAX_ALIAS_DEPTH; depth++) {
        List<HeldName> next = new ArrayList<>();
        for (HeldName link : links) {
          HeldName target = target(zones, link);
          if (target != null && within.contains(target.apex()) && reached.add(target)) {
            next.add(target);
          }
        }
        links = next;
      }
      targets.addAll(reached);
    }
    return targets;
  }

  private static @Nullable HeldName target(Zones zones, HeldName link) {
    Zone whole = requireNonNull(zones.get(link.apex()));
    Name target = ReplyWriter.target(link.name(), requireNonNull(whole.verdict(link.name())));
    Zone zone = target == null ? null : zones.enclosing(target);
    return target == null || zone == null ? null : new HeldName(zone.apex(), target);
  }
}
