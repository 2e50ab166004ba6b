package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.federation.Deed;
import interisland.node.gateway.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sees that no subscriber skips a serial of a zone that {@linkplain Move moves}, and that the
 * authority would not remove an island whose changes a subscriber still lacks (P4).
 */
final class MovedSerials {
  /** The sequences that an island gave the zone when it last held it, under a deed of that age. */
  private record Stay(long since, long first, long last, Set<Site> subscribers) {}

  private final SideZones zones;
  private final Name apex;
  private final Map<Site, Long> reached = new HashMap<>();
  private final Map<Site, Zone> held = new HashMap<>();
  private final Map<Site, Stay> stays = new HashMap<>();

  /** By island, the place in its log from which it has not held the zone, if it does not. */
  private final Map<Site, Bars.Place> freeSince = new HashMap<>();

  /** These have gone back to a place that no origin need keep the history for. */
  private final Set<Site> restored = new HashSet<>();

  /** How often each subscriber has skipped. */
  private final Map<Site, Integer> skips = new HashMap<>();

  private @Nullable Zone last;

  /** How many orders may have left a gap. Each excuses one skip of each subscriber. */
  private int orders;

  /** Whether a restore may have lost transactions, which no order tells a subscriber of. */
  private boolean mayHaveLost;

  MovedSerials(SideZones zones, Name apex) {
    this.zones = zones;
    this.apex = apex;
    zones.world.outside.repeat(20, this::look);
    zones.world.outside.repeat(900, () -> zones.world.sites().forEach(this::answerAlarms));
  }

  /** An operator has given an order that may skip serials. */
  void maySkip() {
    orders++;
  }

  /** A restore loses the zone's history only if the island held the zone in or after its backup. */
  void restored(Site site, Bars.Place backup) {
    Bars.Place since = freeSince.remove(site);
    restored.add(site);
    boolean held = since == null || since.compareTo(backup) > 0;
    orders += held ? 1 : 0;
    mayHaveLost |= held;
  }

  /** The island has changed, replaced or removed the zone. */
  void changed(Site site, Island island, @Nullable Zone zone, boolean replaced) {
    boolean own = zone != null && zone.info().origin().equals(site.name());
    if (zone != null && own) {
      orders += replaced && zones.hasRestored() && !followsLast(zone) ? 1 : 0;
      last = zone;
      freeSince.remove(site);
      long sequence = zone.head().sequence();
      Stay stay = replaced ? null : stays.get(site);
      stays.put(
          site,
          new Stay(
              deed(island).since(),
              stay == null ? sequence : stay.first,
              sequence,
              new HashSet<>(reached.keySet())));
    }
    if (own || !ZonePattern.anyMatches(island.feeds().status().patterns(), apex)) {
      forget(site);
    } else if (zone != null && zone.whole()) {
      long sequence = zone.head().sequence();
      Long before = reached.put(site, sequence);
      Zone old = held.put(site, zone);
      boolean same =
          replaced && old != null && (Objects.equals(old.soa(), zone.soa()) || isLeap(old, zone));
      boolean skipped = replaced && before != null && sequence > before && !same;
      boolean excused = isExcused(site);
      skips.merge(site, skipped ? 1 : 0, Integer::sum);
      zones.referee.require(
          !skipped || excused,
          Invariant.P4_EVERY_SERIAL_IN_ORDER,
          () -> "%s skipped from #%d to #%d of %s".formatted(site.name(), before, sequence, apex));
    }
  }

  boolean hasAnyVersion() {
    return last != null;
  }

  /** Whether no island has made a later version than this. */
  boolean isLast(Zone zone) {
    return last != null && Arrays.equals(zone.head().digest(), last.head().digest());
  }

  /** Whether a zone begins with the records that it last had, at that serial or a later one. */
  private boolean followsLast(Zone zone) {
    return last == null || hasRecordsOf(last, zone);
  }

  /**
   * Whether the serial has only moved on: to the next, or further if an island that has held the
   * zone since the old version was restored. No update repeats an address.
   */
  private boolean isLeap(Zone old, Zone zone) {
    int step = Serials.of(requireNonNull(zone.soa())) - Serials.of(requireNonNull(old.soa()));
    boolean raised =
        restored.contains(zones.world.site(zone.info().origin()))
            || restored.stream()
                .map(stays::get)
                .anyMatch(stay -> stay != null && stay.first >= old.head().sequence());
    return (step == 1 || raised) && hasRecordsOf(old, zone);
  }

  private static boolean hasRecordsOf(Zone old, Zone zone) {
    Ledger.Copy copy =
        new Ledger.Copy(zone, zone.head().digest())
            .withSerial(Serials.of(requireNonNull(old.soa())));
    return Arrays.equals(copy.digest(), old.head().digest());
  }

  private void forget(Site subscriber) {
    reached.remove(subscriber);
    stays.values().forEach(stay -> stay.subscribers.remove(subscriber));
  }

  private boolean isExcused(Site site) {
    return skips.getOrDefault(site, 0) < orders || restored.contains(site);
  }

  private void look() {
    for (Machine machine : zones.world.machines().filter(Machine::serves).toList()) {
      Island island = machine.gateway().island();
      Deed deed = deed(island);
      if (island.state().leads()
          && !ZonePattern.anyMatches(island.feeds().status().patterns(), apex)) {
        forget(machine.site);
      }
      if (deed.holder().equals(machine.site.name())) {
        freeSince.remove(machine.site);
      } else if (island.state().leads()) {
        freeSince.putIfAbsent(
            machine.site, new Bars.Place(island.state().epoch(), island.state().position()));
      }
      if (machine.site.equals(zones.world.sites().getFirst())) {
        zones.world.sites().forEach(giver -> judgeRemoval(machine, deed, giver));
      }
    }
  }

  /**
   * An island may report a gap only after an order, and refuse one only if history was lost. Its
   * operator then skips it.
   */
  private void answerAlarms(Site site) {
    Machine leader = site.leader().filter(Machine::serves).orElse(null);
    for (Alarms.Alarm alarm : leader == null ? List.<Alarms.Alarm>of() : leader.alarms().active()) {
      if (alarm.cause().contains(apex + " from serial")) {
        boolean stopped = alarm.kind().equals(AlarmKind.ZONE_STOPPED.toString());
        zones.referee.require(
            stopped ? mayHaveLost : orders > 0 || restored.contains(site),
            Invariant.P4_EVERY_SERIAL_IN_ORDER,
            () -> leader + " raised " + alarm);
        if (stopped) {
          zones.order(leader, new FeedCommand.Refill(apex), () -> {});
        }
      }
    }
  }

  private void judgeRemoval(Machine authority, Deed deed, Site giver) {
    Stay stay = stays.get(giver);
    if (stay == null
        || stay.first == stay.last
        || stay.since >= deed.since()
        || giver.equals(authority.site)
        || giver.name().equals(deed.holder())) {
      return;
    }
    for (Site site : zones.world.sites().stream().filter(stay.subscribers::contains).toList()) {
      zones.referee.require(
          reached.get(site) >= stay.last
              || orders > 0
              || restored.contains(site)
              || objection(authority, giver).isPresent(),
          Invariant.P4_EVERY_SERIAL_IN_ORDER,
          () -> authority + " would remove " + giver.name() + ", which " + site.name() + " needs");
    }
  }

  private static Optional<String> objection(Machine authority, Site giver) {
    try {
      authority.gateway().island().feeds().retirement().requireDispensable(giver.name());
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(refusal.getMessage());
    }
  }

  private Deed deed(Island island) {
    return requireNonNull(island.directory().federation().deeds().of(apex));
  }
}
