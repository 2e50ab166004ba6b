package interisland.replication.feed.move;

import interisland.base.health.AlarmKind;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.wire.Context;
import interisland.zone.Zone;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;

/** Tells the operator which step of a move is due at this island. It changes no state. */
public record MoveAlarms(Context context, Registry registry) {
  /** Hears of an alarm that is due. */
  public interface Sink {
    void raise(AlarmKind kind, String subject, String cause);
  }

  public void check(Sink alarms) {
    checkOutdated(alarms);
    List<Name> awaited =
        registry.tenures.awaited().entrySet().stream()
            .filter(each -> !registry.tenures.isReserved(each.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!awaited.isEmpty()) {
      alarms.raise(
          AlarmKind.ZONE_AWAITED,
          context.island(),
          ("%d zone(s), among them %s, have come here with their suffix, and their names miss."
                  + " `zone add` the last island's export of each, or use `primary add` or `resolver add`."
                  + " To give one up, run `interisland zone remove %2$s`")
              .formatted(awaited.size(), awaited.getFirst()));
    }
    Federation federation = registry.topology().federation;
    Party self = federation.party(context.island());
    if (self != null && self.authority() && !federation.titles().isEmpty()) {
      checkVacant(alarms);
      federation.titles().forEach(title -> checkOffered(alarms, title));
    }
  }

  private void checkOutdated(Sink alarms) {
    SortedSet<Name> outdated = context.suffixes().outdatedZones();
    if (outdated.isEmpty()) {
      return;
    }
    Name apex = outdated.first();
    String holder = Objects.requireNonNullElse(registry.topology().owner(apex), "no island");
    String step;
    Zone zone = context.zone(apex);
    if (zone != null && OwnSerials.isFollowed(zone)) {
      step =
          "It is from a primary. See that %s can follow it, and run `interisland primary remove %s --drop`"
              .formatted(holder, apex);
    } else if (registry.tenures.isUnpromised(apex)) {
      step =
          ("No deed names this version, so it may have the only copy of some updates. `zone export` it, see"
                  + " that the zone which replaces it at %s has them, and run `interisland zone remove %s --force`")
              .formatted(holder, apex);
    } else if (holder.equals(context.island())) {
      step =
          "Its suffix is here now, but this is not the version that came with it. `zone export` this copy"
              + " if you need it, `zone remove` it, and `zone add` the last island's export";
    } else if (registry.moves.isUnchecked(apex)) {
      step =
          ("%s began with another version, so this may have the only copy of some updates. `zone export` it, see"
                  + " that the zone there has them, and run `interisland zone remove %s --force`")
              .formatted(holder, apex);
    } else if (registry.tenures.released.contains(apex)) {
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

  /**
   * Of two orders that were given in ignorance of each other, one's entries can stand beside the
   * other's offer. Only an operator knows which is meant.
   */
  private void checkOffered(Sink alarms, Title title) {
    FeedTopology topology = registry.topology();
    String holder = topology.owner(title.suffix());
    String wanted = topology.wishes().holder(title.suffix());
    if (holder == null || wanted == null || title.generation() == 0) {
      return;
    }
    Title.Offer offer = title.newestOffer();
    String taker = offer == null ? holder : offer.taker();
    if (!taker.equals(wanted)) {
      alarms.raise(
          AlarmKind.SUFFIX_UNOFFERED,
          wanted,
          ("the entries give %s to %s, but the offer that stands is to %s. To move it to %2$s, run"
                  + " `interisland party add` with that island's entry as it is. Otherwise correct the entries")
              .formatted(title.suffix(), wanted, taker));
    }
  }

  /** A deed can reach an island that an authority removed before it heard of that deed. */
  private void checkVacant(Sink alarms) {
    FeedTopology topology = registry.topology();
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
