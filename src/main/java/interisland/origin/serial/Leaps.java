package interisland.origin.serial;

import static interisland.origin.serial.OwnSerials.serialOf;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.ApexSerials.Ending;
import interisland.origin.serial.IslandSerials.Backups;
import interisland.origin.serial.Restored.Reached;
import interisland.zone.Admission;
import interisland.zone.Behind;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Overrides;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves an island's serials past those of a life that it has forgotten. After a restore, ceilings
 * tell how far that life can have got. Where there is none, a long leap and the word of other
 * islands stand in. It keeps nothing in memory, and the state loop owns it.
 */
public final class Leaps {
  /** Two restores that are this far apart in mission time give different serials. */
  public static final long STEP_MS = Line.MS_A_SERIAL;

  /** How far serials move on if no ceiling bounds the life that was lost. */
  public static final int REBUILT = 1_000_000_000;

  private final StateContext state;
  private final Store store;
  private final OwnSerials serials;

  public Leaps(StateContext state, Ledger ledger) {
    this.state = state;
    store = state.store();
    serials = new OwnSerials(state, ledger);
  }

  /**
   * The first step of a restore, once its epoch has begun: puts every apex's floor just past its
   * ceiling. The ceilings stay as they are, so that a later restore passes this life too.
   *
   * @param leap the operator's distance, in place of the ceilings; or 0
   * @return the ceilings' time, for {@link #renew}
   */
  public long restore(int leap) {
    Map<Name, Zone> unvisited = new LinkedHashMap<>();
    serials.ownZones().forEach(zone -> unvisited.put(zone.apex(), zone));
    IslandSerials island = IslandSerials.read(state);
    long now = restoreTime(island);
    boolean unbounded = island.backups == Backups.UNBOUNDED;
    BiConsumer<Name, ApexSerials> passing =
        (apex, record) -> {
          Zone zone = unvisited.remove(apex);
          record.inFolder = null;
          record.chosen = false;
          OptionalInt last = serials.serialAt(apex);
          Line line = zone == null ? record.line : serials.lineOf(zone, record);
          if (zone == null && record.ending != null) {
            Reached reached =
                new Reached(
                    last.orElseThrow(), serials.lastEpoch(apex, record), record.ending.sequence());
            record.restored = new Restored(state.epoch(), reached, null);
          }
          if (line != null && last.isPresent()) {
            long height = line.height(last.getAsInt()) + (zone == null ? 1 : 0);
            boolean followed = zone != null && OwnSerials.isFollowed(zone);
            record.unbounded =
                leap == 0 && (record.unbounded || (followed && height > line.ceiling(now)));
            record.line = pass(line, Math.max(height, line.floor()), leap, unbounded, now);
            record.sentWhole |= leap > 0 || unbounded || followed;
          }
          record.write(store, apex);
        };
    ApexSerials.forEach(store, passing);
    List.copyOf(unvisited.keySet()).forEach(apex -> passing.accept(apex, new ApexSerials()));
    island.unknown = pass(island.unknown, island.unknown.floor(), leap, unbounded, now);
    if (leap == 0 && island.foundedAt == null) {
      passLostOverrides(island, now);
    }
    island.leadOfBackup = leap == 0 ? island.lead : null;
    island.backups = Backups.TAKEN;
    island.shift = now - state.elapsed();
    island.lead = now - state.time();
    island.restoredAt = now;
    island.present.clear();
    island.settled = island.round;
    island.pending = null;
    island.awaitsBackup = false;
    island.write(store);
    return island.now(state);
  }

  /**
   * An island that does not know when it was founded begins its overrides at the clock's time. A
   * life that came from a backup without any may have done so, long after these began.
   */
  private void passLostOverrides(IslandSerials island, long now) {
    Zone zone = Overrides.zone(state.zones().snapshot());
    if (zone == null) {
      return;
    }
    serials.change(
        zone.apex(),
        record -> {
          Line line = requireNonNull(record.line);
          long first =
              line.floor() + Line.distance(line.serial(line.floor()), island.firstOverride(state));
          if (first > line.floor() && first - line.height(serialOf(zone)) <= Integer.MAX_VALUE) {
            record.line = Line.through(line.pin(), first - 1, now).withFloor(first);
          }
        });
  }

  private long restoreTime(IslandSerials island) {
    return Math.max(state.time() + island.lead, state.elapsed() + island.shift);
  }

  /** Before {@link #restore}: the ceilings that a serial can pass, of the zones numbered here. */
  public Map<Name, Integer> ceilings() {
    long now = restoreTime(IslandSerials.read(state));
    Map<Name, Integer> ceilings = new LinkedHashMap<>();
    for (Zone zone : serials.ownZones()) {
      Line line = serials.lineOf(zone, ApexSerials.read(store, zone.apex()));
      long ceiling = line.ceiling(now);
      if (!OwnSerials.isFollowed(zone)
          && ceiling - line.height(serialOf(zone)) < Integer.MAX_VALUE) {
        ceilings.put(zone.apex(), line.serial(ceiling));
      }
    }
    return ceilings;
  }

  /**
   * Before {@link #restore}: the least leap that passes every other ceiling that a leap can pass,
   * such as those of overrides, of removed zones and of zones to come.
   *
   * @param apart the apexes whose ceilings are passed in another way
   */
  public int leastLeap(Set<Name> apart) {
    IslandSerials island = IslandSerials.read(state);
    long now = restoreTime(island);
    List<Long> gaps =
        new ArrayList<>(List.of(island.unknown.ceiling(now) - island.unknown.floor()));
    BiConsumer<Name, ApexSerials> measuring =
        (apex, record) -> {
          Line line = serials.lineAt(apex, record);
          OptionalInt last = serials.serialAt(apex);
          if (line != null && last.isPresent() && !apart.contains(apex)) {
            gaps.add(line.ceiling(now) - line.reached(last.getAsInt()));
          }
        };
    ApexSerials.forEach(store, measuring);
    serials
        .ownZones()
        .forEach(zone -> measuring.accept(zone.apex(), ApexSerials.read(store, zone.apex())));
    return 1
        + gaps.stream()
            .filter(gap -> gap < Serials.MAX_LEAP)
            .mapToInt(Long::intValue)
            .max()
            .orElse(0);
  }

  private static Line pass(Line line, long reached, int leap, boolean unbounded, long now) {
    if (leap > 0) {
      return line.skippingTo(reached + leap, now);
    }
    long ceiling = line.ceiling(now) + (unbounded ? REBUILT - Line.ROOM : 0);
    return Line.through(line.pin(), ceiling, now).withFloor(Math.max(ceiling + 1, reached));
  }

  /**
   * The second step, for each own zone: gives its serial in the new epoch. A followed zone keeps
   * its own, and so does a signed one, which is then to be withheld.
   *
   * @param chosen the operator's serial, or null
   */
  public int renew(Zone zone, @Nullable Integer chosen, long now) {
    ApexSerials record = ApexSerials.read(store, zone.apex());
    Line line = requireNonNull(record.line);
    int serial = serialOf(zone);
    int next = serial;
    if (!OwnSerials.isFollowed(zone)) {
      long height = line.height(serial);
      if (chosen == null && line.floor() - height > Integer.MAX_VALUE) {
        throw expired(zone.apex());
      }
      long target = chosen == null ? line.floor() : height + Line.distance(serial, chosen);
      line = line.withFloor(Line.NO_FLOOR).skippingTo(target, now);
      record.sentWhole |= chosen != null;
      record.chosen = chosen != null;
      if (zone.whole() && Admission.isSigned(zone)) {
        record.line = line.withFloor(Math.max(target, height + 1));
        record.hold = Hold.AWAITS_SIGNER;
      } else {
        next = line.serial(target);
        record.line = line.countedFrom(target);
        record.hold = null;
      }
    }
    record.restored =
        new Restored(
            state.epoch(), new Reached(serial, zone.head().epoch(), zone.head().sequence()), next);
    record.write(store, zone.apex());
    return next;
  }

  /** Between the two steps: whether a folder's serial of an own zone came after the backup's. */
  public boolean isLater(Zone zone, int known, Descent folder) {
    Descent backup = new Descent(IslandSerials.read(state).earlierRounds);
    return Serials.isAtLeast(known, serialOf(zone))
        || folder.wentRound(known, backup, serialOf(zone));
  }

  /** Between the two steps: whether a later serial shows that the zone's ceiling was not kept. */
  public boolean isBeyondCeiling(Zone zone, int known) {
    ApexSerials record = ApexSerials.read(store, zone.apex());
    Line line = requireNonNull(record.line);
    return !record.unbounded
        && line.floor() - line.height(serialOf(zone)) <= Integer.MAX_VALUE // or renew refuses
        && !Serials.isNewer(line.serial(line.floor()), known);
  }

  /** The serial that takes a zone well past one that {@link #isBeyondCeiling}. */
  public static int past(int known) {
    return known + (int) Line.ROOM;
  }

  /**
   * Between the two steps: notes the folder's serial that a chosen one is {@link #past}, so that
   * every member knows it. A followed zone then waits for its primary or its operator.
   */
  public void choose(Zone zone, int chosen) {
    int known = chosen - (int) Line.ROOM;
    boolean followed = OwnSerials.isFollowed(zone);
    if (isBeyondCeiling(zone, known)) {
      serials.change(
          zone.apex(),
          record -> {
            record.unbounded = followed;
            record.inFolder = followed ? null : known;
          });
    } else if (followed) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "in the backup %s follows a primary, which gives it its serials; leave out its --serial"
              .formatted(zone.apex()));
    }
  }

  private static Refusal expired(Name apex) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        ("the ceiling of %s has risen half the range of serials above this backup's serial, so no serial is sure to be newer than all that were shown."
                + " Restore a later backup, or give --leap with more than any serial has risen since this one, or --serial %1$s=N")
            .formatted(apex));
  }

  /** For an island that is founded again from files, whose serials have moved this far on. */
  public void rebuilt(int leap) {
    leapUnknown(leap);
    for (Zone zone : serials.ownZones()) {
      serials.change(
          zone.apex(),
          record -> {
            record.restored = new Restored(state.epoch(), null, serialOf(zone));
            record.sentWhole = true;
          });
    }
  }

  /**
   * The island has run before, though it was formed as a new one. The zones that it numbers itself
   * are withheld, and one that is added from now on leaps as after a rebuilding.
   */
  public void formedAgain() {
    long now = leapUnknown(REBUILT);
    serials.removed().forEach(apex -> serials.change(apex, record -> record.line = null));
    for (Zone zone : serials.ownZones()) {
      if (SerialGuard.isNumberedBy(state.island(), zone)) {
        serials.change(zone.apex(), record -> record.hold = Hold.FORMED_AGAIN);
        state.zones().withhold(zone.apex(), Behind.SERIAL, true);
      } else if (OwnSerials.isFollowed(zone)) {
        serials.change(
            zone.apex(),
            record -> {
              Line line = serials.lineOf(zone, record);
              record.line = line.skippingTo(line.reached(serialOf(zone)) + REBUILT, now);
              record.sentWhole = true;
            });
      }
    }
  }

  private long leapUnknown(int leap) {
    IslandSerials island = IslandSerials.read(state);
    long now = island.now(state);
    island.unknown = island.unknown.skippingTo(island.unknown.floor() + leap, now);
    island.restoredAt = now;
    island.write(store);
    return now;
  }

  /** Moves the ceiling, if need be, for an own zone that is about to leap this far. */
  public void allow(Zone zone, int leap) {
    long now = IslandSerials.read(state).now(state);
    serials.change(
        zone.apex(),
        record -> {
          Line line = serials.lineOf(zone, record);
          long target = line.height(serialOf(zone)) + leap;
          record.line = line.skippingTo(target, now).countedFrom(target);
          record.release();
        });
  }

  /**
   * Another island holds a serial of this apex, which an earlier epoch made. If the present life
   * has not passed it, the apex goes on well beyond it: at once if {@code mayLeap} and the island
   * can change its serial, and otherwise when it next numbers the zone.
   *
   * @param sequence that of the serial, or 0 if the other island does not say
   */
  public void told(Name apex, long epoch, long sequence, int told, boolean mayLeap) {
    Zone zone = serials.own(apex);
    ApexSerials record = ApexSerials.read(store, apex);
    Restored restored =
        record.restored != null && record.restored.epoch() == state.epoch()
            ? record.restored
            : new Restored(state.epoch(), null, null);
    // After a leap, a serial from long before the backup can look like a newer one (RFC 1982).
    if (restored.hadReached(epoch, sequence, told)) {
      return;
    }
    Long endedIn = serials.lastEpoch(apex, record);
    int present =
        zone != null
            ? serialOf(zone)
            : endedIn != null && endedIn < epoch ? told : serials.lastSerial(apex).orElse(told);
    int first = restored.first() == null ? present : restored.first();
    boolean passed = Serials.isNewer(present, told);
    boolean shared = Serials.isAtLeast(told, first);
    if (passed && !shared) {
      return;
    }
    // The earlier life may have got further than the other island heard, and than this life has.
    int furthest = passed ? present : told;
    int leap = Math.clamp(Line.distance(present, told) + Line.ROOM, 0, Integer.MAX_VALUE);
    if (zone == null) {
      wasShown(apex, record, furthest, Line.distance(furthest, present + leap));
      return;
    }
    if (shared) {
      // A zone that stays where it is counts through the serials that a leap would have passed.
      record.noteReuse(first, passed && !mayLeap ? present + leap : furthest);
    }
    Line line = serials.lineOf(zone, record);
    // A zone whose suffix has moved must stay the version that a deed names.
    boolean later =
        OwnSerials.isFollowed(zone) || record.movedAway || record.hold == Hold.AWAITS_SIGNER;
    if (later && Serials.isAtLeast(told, line.serial(line.reached(present)))) {
      record.line = line.skippingTo(line.height(present) + leap, now());
    }
    record.write(store, apex);
    if (!later && mayLeap && leap > 0 && record.hold == null && !Admission.isSigned(zone)) {
      allow(zone, leap);
      serials.moveOn(apex, present + leap);
    }
  }

  /**
   * Notes that a zone which is not here got as far as {@code shown}, and is to begin {@code margin}
   * beyond it.
   */
  private void wasShown(Name apex, ApexSerials record, int shown, long margin) {
    Line line = serials.lineOfVacant(apex, record);
    OptionalInt last = serials.lastSerial(apex);
    if (line == null || last.isEmpty()) {
      record.line =
          IslandSerials.read(state)
              .unknown
              .above(shown + 1)
              .countedFrom(-1)
              .skippingTo(margin, now());
      record.movedAway = false;
      record.sentWhole = true;
    } else {
      long ahead = Integer.toUnsignedLong(shown - last.getAsInt());
      line = line.countedFrom(line.height(last.getAsInt()) + ahead);
      // A serial under the floor is no news: the ceiling has allowed for it.
      record.line = line.floor() > 0 ? line : line.skippingTo(margin, now());
    }
    Ending old = record.ending;
    record.ending =
        old != null && old.serial() == shown
            ? old
            : new Ending(shown, old == null ? 0 : old.sequence(), null, null);
    record.inherited = record.inherited == null ? null : shown;
    record.write(store, apex);
    LastShown.raise(store, apex, shown);
  }

  private long now() {
    return IslandSerials.read(state).now(state);
  }
}
