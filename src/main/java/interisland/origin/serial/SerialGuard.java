package interisland.origin.serial;

import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.LocalZones;
import interisland.zone.lookup.Overrides;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bars a replica whose serial is older than the last that this island showed at its apex (P2),
 * whichever origin, epoch or side of a fork that came from, or is the same but stands for other
 * records. It also keeps track of the own zones that are held back because the island has forgotten
 * their serials. It compares each view with the one before, so add it to the state after every
 * subject that changes zones. The state loop owns it.
 */
public final class SerialGuard implements StateModule<ShownCommand> {
  /** What must miss until an operator has spoken, whatever its serial. */
  public interface Waits {
    /** Whether an own zone, or that of the overrides, must be barred. */
    boolean bars(Name apex);

    /** It holds only while {@link #isPaused}. */
    boolean barsReplicasOf(String origin);

    boolean isPaused();

    /** Rises whenever one of the others may have changed. */
    long version();
  }

  /** The table of the replicas that are barred for {@link Waits} alone. */
  private static final int WAITING = 7;

  /** Present once the replicas have been judged for a wait. Version 0.5 barred none for one. */
  private static final byte[] JUDGED = Keyspace.SHOWN.key(8).toBytes();

  /** More than any secondary is behind the serial that it was last offered. */
  private static final int LAG = 1 << 30;

  private final StateContext replica;
  private final Waits waits;
  private final Predicate<Name> hadLocal;
  private final Consumer<Name> released;
  private final OwnSerials serials;
  private final HoldAlarms holds;
  private Set<Name> changed = new HashSet<>();

  /** The zones as the last log entry left them. */
  private Zones before;

  /** The waits as the last log entry left them. */
  private long waitsVersion;

  private boolean wasPaused;

  /**
   * @param hadLocal whether an apex has had a local zone
   * @param released hears of each barred or own zone that is shown again
   */
  public SerialGuard(
      StateContext replica,
      Ledger ledger,
      Waits waits,
      Predicate<Name> hadLocal,
      Consumer<Name> released) {
    this.hadLocal = hadLocal;
    this.waits = waits;
    this.replica = replica;
    this.released = released;
    serials = new OwnSerials(replica, ledger);
    holds = new HoldAlarms(replica);
    before = replica.zones().snapshot();
    replica.zones().onChange(apex -> changed.add(apex));
    ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head from, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            noteReuse(apex);
            setOnlyWaits(apex, false); // a copy that comes barred may be of another branch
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
    int first = OwnSerials.serialOf(zone);
    boolean unchanged =
        last != null
            && !isOwn(zone)
            && last.serial() == first
            && last.isComparableWith(zone)
            && !last.differsFrom(zone);
    if (last != null && !earlierCopy && !unchanged && Serials.isAtLeast(last.serial(), first)) {
      serials.change(apex, record -> record.noteReuse(first, last.serial()));
    }
  }

  /** Whether the island gives this zone its serials, and no primary or resolver does. */
  public static boolean isNumberedBy(String island, Zone zone) {
    return zone.whole()
        && zone.info().origin().equals(island)
        && zone.info().confirmedAt() == ZoneInfo.WITH_ORIGIN;
  }

  /**
   * Whether the zone is an own one that is withheld because the island has forgotten its serial.
   */
  public static boolean isHeldBack(String island, Zone zone) {
    return zone.info().behind() && isNumberedBy(island, zone);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.SHOWN;
  }

  @Override
  public Class<ShownCommand> commands() {
    return ShownCommand.class;
  }

  @Override
  public Object apply(ShownCommand command) {
    return switch (command) {
      case Rewind rewind -> rewind(rewind);
      case ShownCommand.HadShown(var versions) -> hadShown(versions);
    };
  }

  /** It comes too late for a zone that is shown again, and an own zone has its ceiling. */
  private List<Name> hadShown(SortedMap<Name, LastShown> versions) {
    List<Name> news = new ArrayList<>();
    versions.forEach(
        (apex, version) -> {
          Zone zone = before.get(apex);
          LastShown known = LastShown.read(replica.store(), apex);
          if ((zone == null || (isReplica(zone) && LastShown.of(zone) == null))
              && (known == null || version.isAfter(known))) {
            version.write(replica.store(), apex);
            news.add(apex);
          }
        });
    return news;
  }

  /** The operator has an origin's unconfirmed replicas served, whatever a forgotten life showed. */
  public void acceptUnconfirmed(String origin) {
    before.all().stream()
        .filter(zone -> isReplica(zone) && zone.info().origin().equals(origin))
        .filter(zone -> zone.info().behind() && zone.soa() != null && !isBarredAsOlder(zone))
        .map(Zone::apex)
        .sorted()
        .forEach(apex -> LastShown.forget(replica.store(), apex));
  }

  private List<Name> rewind(Rewind rewind) {
    List<Name> freed =
        holds.withheld().stream()
            .filter(apex -> ZonePattern.anyMatches(rewind.zones(), apex))
            .toList();
    freed.forEach(apex -> LastShown.forget(replica.store(), apex));
    for (Name apex : freed) {
      Zone zone = replica.zones().snapshot().get(apex);
      if (zone != null && isHeldBack(replica.island(), zone)) {
        replica.zones().withhold(apex, Behind.SERIAL, false);
        serials.change(
            apex,
            record -> {
              record.release();
              record.sentWhole = true;
            });
      }
    }
    changed.addAll(freed);
    return freed;
  }

  @Override
  public void reload() {
    before = replica.zones().snapshot();
    changed = new HashSet<>();
    noteWaits();
    holds.withheld().forEach(holds::remove);
    before.all().forEach(this::index);
    holds.show();
  }

  @Override
  public void finishEntry() {
    boolean unjudged = waits.isPaused() && replica.store().recall(JUDGED) == null;
    if (unjudged) {
      replica.store().put(JUDGED, new byte[0]);
    }
    if (unjudged || (waitsVersion != waits.version() && (wasPaused || waits.isPaused()))) {
      replica.zones().snapshot().all().stream()
          .filter(this::isReplica)
          .forEach(zone -> changed.add(zone.apex()));
    }
    changed.stream()
        .filter(apex -> holds.holdOf(apex) == Hold.AWAITS_SIGNER)
        .sorted()
        .forEach(this::endWaitIfSigned);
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
        holds.remove(apex);
        index(now.get(apex));
      }
      changed.clear();
      // Nodes may have heard of the changes in different orders.
      shownAgain.stream().sorted().forEach(released);
      holds.show();
    }
    before = now;
    noteWaits();
  }

  private void noteWaits() {
    waitsVersion = waits.version();
    wasPaused = waits.isPaused();
  }

  private boolean onlyWaits(Name apex) {
    return (wasPaused || waits.isPaused()) && replica.store().get(waitingKey(apex)) != null;
  }

  private void setOnlyWaits(Name apex, boolean waiting) {
    if (waiting && !onlyWaits(apex)) {
      replica.store().put(waitingKey(apex), new byte[0]);
    } else if (!waiting && onlyWaits(apex)) {
      replica.store().delete(waitingKey(apex));
    }
  }

  private static byte[] waitingKey(Name apex) {
    return Keyspace.SHOWN.key(WAITING).raw(apex.wire()).toBytes();
  }

  private void endWaitIfSigned(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    ApexSerials record = ApexSerials.read(replica.store(), apex);
    Line line = record.line;
    if (zone != null
        && line != null
        && record.hold == Hold.AWAITS_SIGNER
        && line.height(OwnSerials.serialOf(zone)) >= line.floor()) {
      record.release();
      record.write(replica.store(), apex);
      replica.zones().withhold(apex, Behind.SERIAL, false);
    }
  }

  /**
   * Bars or frees a zone. Returns whether it is shown again, if nothing else will announce that.
   */
  private boolean judge(Name apex, @Nullable Zone old, @Nullable Zone zone) {
    LastShown justNow = LastShown.of(old);
    LastShown last = justNow != null ? justNow : LastShown.read(replica.store(), apex);
    boolean older = zone != null && isReplica(zone) && last != null && mustBar(zone, last);
    boolean waiting = zone != null && isReplica(zone) && waits.barsReplicasOf(zone.info().origin());
    boolean barred = older || waiting || (zone != null && !isReplica(zone) && waits.bars(apex));
    boolean waitEnded = !barred && onlyWaits(apex);
    setOnlyWaits(apex, waiting && !older);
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
        LocalZones.goOnFrom(replica.zones(), apex, justNow.serial());
      }
      return waitEnded; // its tickets may now have to ask
    }
    boolean wasWhole = old != null && old.whole();
    if (last != null && isReplica(zone) && !zone.whole() && (justNow == null || wasWhole)) {
      // A whole copy may follow, of a history that began again at any serial. By then only this
      // partial version is remembered.
      serials.change(apex, record -> record.noteReuse(last.serial() - LAG, last.serial()));
    }
    if (justNow == null) {
      LastShown.forget(replica.store(), apex);
    }
    return unbarred || (old != null && old.info().withheld() && isOwn(zone));
  }

  /**
   * Whether a replica must be barred for its serial. An own zone never is: it gets a later serial,
   * or is refused.
   */
  private boolean mustBar(Zone zone, LastShown last) {
    Rr soa = zone.soa();
    if (soa == null
        || Serials.isNewer(Serials.of(soa), last.serial())
        || (Serials.of(soa) == last.serial() && !hasOtherRecords(zone, last))) {
      return false;
    }
    return isBarredAsOlder(zone) || !(zone.info().behind() || last.leadsTo(zone));
  }

  /**
   * Whether the same serial now stands for other records, which a secondary would not notice. Where
   * no digest can tell, a replica is taken not to continue a local zone.
   */
  private boolean hasOtherRecords(Zone zone, LastShown last) {
    return last.differsFrom(zone)
        || (!last.isComparableWith(zone)
            && last.origin().equals(replica.island())
            && hadLocal.test(zone.apex()));
  }

  private boolean isBarredAsOlder(Zone zone) {
    return zone.info().barred() && !onlyWaits(zone.apex());
  }

  private boolean isReplica(Zone zone) {
    return !isOwn(zone) && !Overrides.areIn(zone);
  }

  private boolean isOwn(Zone zone) {
    return zone.info().origin().equals(replica.island());
  }

  private void index(@Nullable Zone zone) {
    Hold hold = null;
    if (zone != null && isHeldBack(replica.island(), zone)) {
      hold = serials.hold(zone.apex());
    } else if (zone != null && isReplica(zone) && isBarredAsOlder(zone)) {
      hold = Hold.OLDER_SERIAL;
    }
    if (zone != null && hold != null) {
      holds.add(zone.apex(), zone.info().origin(), hold);
    }
  }
}
