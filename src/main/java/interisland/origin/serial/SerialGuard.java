package interisland.origin.serial;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bars a replica whose serial is older than the last that this island showed at its apex (P2),
 * whichever origin, epoch or side of a fork that came from. It also keeps track of the own zones
 * that are held back because the island has forgotten their serials. It compares each view with the
 * one before, so add it to the state after every subject that changes zones. The state loop owns
 * it.
 */
public final class SerialGuard implements StateModule<Rewind> {
  private static final String ALARM = "older-serial";
  private static final String HELD_BACK_ALARM = "formed-again";

  private static final String SIGNER_ALARM = "awaits-signer";

  private final StateContext replica;
  private final Predicate<Name> barsOwn;
  private final Consumer<Name> released;
  private final Map<String, NavigableSet<Name>> barredByOrigin = new TreeMap<>();
  private final NavigableSet<Name> heldBack = new TreeSet<>();
  private final NavigableSet<Name> awaitingSigner = new TreeSet<>();

  private final Set<String> alarmsDue = new TreeSet<>();
  private Set<Name> changed = new HashSet<>();

  /** The zones as the last log entry left them. */
  private Zones before;

  /**
   * @param barsOwn whether an own zone must be barred
   * @param released hears of each barred or own zone that is shown again
   */
  public SerialGuard(
      StateContext replica, Ledger ledger, Predicate<Name> barsOwn, Consumer<Name> released) {
    this.barsOwn = barsOwn;
    this.replica = replica;
    this.released = released;
    before = replica.zones().snapshot();
    replica.zones().onChange(apex -> changed.add(apex));
    ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head from, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            noteReuse(apex);
          }
        });
  }

  private void noteReuse(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone == null || !zone.whole()) {
      return;
    }
    LastShown justNow = LastShown.of(before.get(apex));
    LastShown last = justNow != null ? justNow : LastShown.read(replica.store(), apex);
    boolean earlierCopy =
        justNow != null && !isOwn(zone) && !zone.info().barred() && justNow.follows(zone);
    if (last != null && !earlierCopy) {
      ReusedSerials.note(
          replica.store(), apex, Serials.of(requireNonNull(zone.soa())), last.serial());
    }
  }

  /** Whether the island gives this zone its serials, and no primary or resolver does. */
  public static boolean isNumberedBy(String island, Zone zone) {
    return zone.whole()
        && zone.info().origin().equals(island)
        && zone.info().confirmedAt() == ZoneInfo.WITH_ORIGIN;
  }

  /** Whether it is an own zone that is withheld because the island has forgotten its serial. */
  public static boolean isHeldBack(String island, Zone zone) {
    return zone.info().behind() && isNumberedBy(island, zone);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.SHOWN;
  }

  @Override
  public Class<Rewind> commands() {
    return Rewind.class;
  }

  @Override
  public Object apply(Rewind rewind) {
    List<Name> freed =
        Stream.concat(barredByOrigin.values().stream(), Stream.of(heldBack, awaitingSigner))
            .flatMap(Set::stream)
            .filter(apex -> ZonePattern.anyMatches(rewind.zones(), apex))
            .toList();
    freed.forEach(apex -> LastShown.forget(replica.store(), apex));
    for (Name apex : freed) {
      Zone zone = replica.zones().snapshot().get(apex);
      if (zone != null && isHeldBack(replica.island(), zone)) {
        replica.zones().setInfo(apex, zone.info().withWithheld(false));
        ReusedSerials.suspect(replica, apex, Serials.of(requireNonNull(zone.soa())));
      }
    }
    changed.addAll(freed);
    return freed;
  }

  @Override
  public void reload() {
    before = replica.zones().snapshot();
    changed = new HashSet<>();
    alarmsDue.addAll(barredByOrigin.keySet());
    barredByOrigin.clear();
    heldBack.clear();
    awaitingSigner.clear();

    before.all().forEach(zone -> index(zone, true));
    showAlarms();
  }

  @Override
  public void finishEntry() {
    awaitingSigner.stream().filter(changed::contains).forEach(this::endWaitIfSigned);

    Zones now = replica.zones().snapshot();
    if (!changed.isEmpty()) {
      List<Name> shownAgain = new ArrayList<>();
      for (Name apex : changed) {
        if (judge(apex, before.get(apex), now.get(apex))) {
          shownAgain.add(apex);
        }
      }
      Set<Name> judged = changed;
      changed = new HashSet<>();
      now = replica.zones().snapshot();
      for (Name apex : judged) {
        index(before.get(apex), false);
        index(now.get(apex), true);
      }
      changed.clear();
      // Nodes may have heard of the changes in different orders.
      shownAgain.stream().sorted().forEach(released);
      showAlarms();
    }
    before = now;
  }

  /** The wait also ends if the zone was removed or rewound. */
  private void endWaitIfSigned(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone == null || !isHeldBack(replica.island(), zone)) {
      SignerWaits.end(replica.store(), apex);
    } else if (SignerWaits.isEndedBy(requireNonNull(before.get(apex)), zone)) {
      SignerWaits.end(replica.store(), apex);
      replica.zones().setInfo(apex, zone.info().withWithheld(false));
    }
  }

  /** Returns whether the zone is shown again, and nobody else will say so. */
  private boolean judge(Name apex, @Nullable Zone old, @Nullable Zone zone) {
    LastShown justNow = LastShown.of(old);
    LastShown last = justNow != null ? justNow : LastShown.read(replica.store(), apex);
    boolean barred =
        zone != null && (isOwn(zone) ? barsOwn.test(apex) : last != null && mustBar(zone, last));
    boolean unbarred = zone != null && zone.info().barred() && !barred;
    if (zone != null && zone.info().barred() != barred) {
      replica.zones().bar(apex, barred);
    }
    if (zone == null
        || zone.soa() == null
        || zone.info().behind()
        || zone.info().unsound()
        || barred) {
      if (justNow != null) {
        justNow.write(replica.store(), apex);
      }
      return false;
    }
    if (justNow == null) {
      LastShown.forget(replica.store(), apex);
    }
    return unbarred || (old != null && old.info().withheld() && isOwn(zone));
  }

  /** For a replica. An own zone is given a later serial, or is not taken. */
  private boolean mustBar(Zone zone, LastShown last) {
    Rr soa = zone.soa();
    if (soa == null || Serials.isAtLeast(Serials.of(soa), last.serial())) {
      return false;
    }
    return zone.info().barred() || !(zone.info().behind() || last.leadsTo(zone));
  }

  private boolean isOwn(Zone zone) {
    return zone.info().origin().equals(replica.island());
  }

  private void index(@Nullable Zone zone, boolean present) {
    if (zone != null && isHeldBack(replica.island(), zone)) {
      heldBack.remove(zone.apex());
      awaitingSigner.remove(zone.apex());
      if (present) {
        (SignerWaits.has(replica.store(), zone.apex()) ? awaitingSigner : heldBack)
            .add(zone.apex());
      }
    }
    if (zone != null && zone.info().barred() && !isOwn(zone)) {
      Set<Name> zones = barredByOrigin.computeIfAbsent(zone.info().origin(), _ -> new TreeSet<>());
      var _ = present ? zones.add(zone.apex()) : zones.remove(zone.apex());
      alarmsDue.add(zone.info().origin());
    }
  }

  private void showAlarms() {
    barredByOrigin.values().removeIf(Set::isEmpty);
    for (String origin : alarmsDue) {
      NavigableSet<Name> zones = barredByOrigin.get(origin);
      if (zones == null) {
        replica.alarms().clear(ALARM, origin);
      } else {
        replica.alarms().raise(ALARM, origin, cause(origin, zones));
      }
    }
    alarmsDue.clear();
    if (awaitingSigner.isEmpty()) {
      replica.alarms().clear(SIGNER_ALARM, replica.island());
    } else {
      replica
          .alarms()
          .raise(
              SIGNER_ALARM,
              replica.island(),
              ("this island was restored, and the serials of %d signed zone(s), among them %s, could not leap, so their names miss."
                      + " `zone load` each, signed with a serial above any that was served, with --force if more than its signatures differ."
                      + " `interisland rewind %2$s` shows one as it is")
                  .formatted(awaitingSigner.size(), awaitingSigner.first()));
    }
    if (heldBack.isEmpty()) {
      replica.alarms().clear(HELD_BACK_ALARM, replica.island());
    } else {
      replica
          .alarms()
          .raise(
              HELD_BACK_ALARM,
              replica.island(),
              ("this island ran before it was formed, so clients may have seen later serials. %d zone(s), among them %s, miss and take no updates."
                      + " Restore the island, or form it with --rebuilt; or `zone remove` each and `zone add` it from another island's export."
                      + " `interisland rewind %2$s` shows one as it is")
                  .formatted(heldBack.size(), heldBack.first()));
    }
  }

  private String cause(String origin, NavigableSet<Name> zones) {
    Name apex = zones.first();
    Rr soa = requireNonNull(requireNonNull(replica.zones().snapshot().get(apex)).soa());
    return ("%s%s is at serial %s, but this island has shown %s, so its names miss."
            + " Raise the serial at %s, or accept it with `interisland rewind %1$s`")
        .formatted(
            apex,
            zones.size() > 1 ? " (one of " + zones.size() + " zones)" : "",
            Integer.toUnsignedString(Serials.of(soa)),
            Integer.toUnsignedString(
                requireNonNull(LastShown.read(replica.store(), apex)).serial()),
            origin);
  }
}
