package interisland.replication.feed;

import interisland.base.health.AlarmKind;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Party;
import interisland.replication.feed.wire.Context;
import java.util.Objects;
import java.util.SortedSet;

/** Tells the operator which step of a move is due at this island. It changes no state. */
record MoveAlarms(Context context, Registry registry) {
  /** Hears of an alarm that is due. */
  interface Sink {
    void raise(AlarmKind kind, String subject, String cause);
  }

  void check(Sink alarms) {
    checkOutdated(alarms);
    var awaited = registry.tenures.awaited();
    if (!awaited.isEmpty()) {
      alarms.raise(
          AlarmKind.ZONE_AWAITED,
          context.island(),
          ("%d zone(s), among them %s, have come here with their suffix, and their names miss."
                  + " `zone add` the last island's export of each, or use `primary add` or `resolver add`."
                  + " To give one up, run `interisland zone remove %2$s`")
              .formatted(awaited.size(), awaited.firstKey()));
    }
    checkVacant(alarms);
  }

  private void checkOutdated(Sink alarms) {
    SortedSet<Name> outdated = context.suffixes().outdatedZones();
    if (outdated.isEmpty()) {
      return;
    }
    Name apex = outdated.first();
    String holder = Objects.requireNonNullElse(registry.topology().owner(apex), "no island");
    String step;
    if (registry.tenures.isUnpromised(apex)) {
      step =
          ("No deed names this version, so it may have the only copy of some updates. `zone export` it, see"
                  + " that the zone which replaces it at %s has them, and run `interisland zone remove %s --force`")
              .formatted(holder, apex);
    } else if (holder.equals(context.island())) {
      step =
          "Its suffix is here now, but this is not the version that came with it. `zone export` this copy"
              + " if you need it, `zone remove` it, and `zone add` the last island's export";
    } else if (registry.tenures.state.released.contains(apex)) {
      step =
          ("It goes once %s lists the zone. If it is hidden there, or %1$s will not add it, run"
                  + " `interisland zone remove %s --force` when that island has all that it needs")
              .formatted(holder, apex);
    } else {
      step =
          "Add it at %s from `interisland zone export %s`. If it then stays here, remove it"
              .formatted(holder, apex);
    }
    alarms.raise(
        AlarmKind.ZONE_MOVED,
        holder,
        "%d own zone(s), among them %s, are from before their suffix moved, and are only kept for export. %s"
            .formatted(outdated.size(), apex, step));
  }

  /** A deed can reach an island that an authority removed before it heard of that deed. */
  private void checkVacant(Sink alarms) {
    FeedTopology topology = registry.topology();
    Party self = topology.federation.party(context.island());
    if (self == null || !self.authority() || topology.federation.titles().isEmpty()) {
      return;
    }
    for (Deed deed : topology.deeds().all()) {
      String heir =
          topology.isIsland(deed.holder()) ? null : topology.wishes().holder(deed.suffix());
      if (heir != null) {
        alarms.raise(
            AlarmKind.SUFFIX_VACANT,
            heir,
            ("%s is held by an island that was removed, so its names miss. To give it to %s, run"
                    + " `interisland party add` with that island's entry")
                .formatted(deed.suffix(), heir));
      }
    }
  }
}
